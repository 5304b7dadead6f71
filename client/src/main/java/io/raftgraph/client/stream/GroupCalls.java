package io.raftgraph.client.stream;

import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.raftgraph.client.UnaryCalls;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Sends the unary calls of a group member to one node, and moves to the next after a failure. */
final class GroupCalls {
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(2500);

  private final ConsumerContext context;
  private boolean hasTimedOut;
  private int nodeIndex = ThreadLocalRandom.current().nextInt(1 << 20);

  GroupCalls(ConsumerContext context) {
    this.context = context;
  }

  /** Makes one attempt, then calls one of the callbacks on the I/O thread. */
  <Q, R> void call(
      MethodDescriptor<Q, R> method,
      Q request,
      Consumer<R> onResponse,
      Consumer<RaftGraphException> onFailure) {
    int attemptIndex = nodeIndex;
    List<NodeInfo> nodes = context.client().getTopology().getNodes();
    Channel channel =
        context.getChannel(nodes.get(Math.floorMod(attemptIndex, nodes.size())).getId());

    if (hasTimedOut) {
      // Whatever dropped the previous node's connection may have dropped this one too.
      hasTimedOut = false;
      ConsumerContext.replaceConnection(channel);
    }
    UnaryCalls.sendCall(channel, method, request, CALL_TIMEOUT.toMillis())
        .whenCompleteAsync(
            (response, failure) -> {
              if (failure == null) {
                onResponse.accept(response);
              } else {
                if (nodeIndex == attemptIndex) {
                  nodeIndex++;
                  hasTimedOut =
                      Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED;
                }
                onFailure.accept(ConsumerContext.convertFailure(failure, channel));
              }
            },
            context.getIoExecutor());
  }
}

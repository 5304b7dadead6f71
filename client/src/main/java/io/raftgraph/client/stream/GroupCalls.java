package io.raftgraph.client.stream;

import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.raftgraph.client.UnaryCalls;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.NodeInfo;
import java.time.Duration;
import java.util.function.Consumer;

/** Sends the unary calls of a consumer to one node, and moves to another after a failure. */
final class GroupCalls {
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(2500);

  private final ConsumerContext context;
  private final NodeSelector selector = new NodeSelector();
  private boolean hasTimedOut;

  GroupCalls(ConsumerContext context) {
    this.context = context;
  }

  /** Makes one attempt, then calls one of the callbacks on the I/O thread. */
  <Q, R> void call(
      MethodDescriptor<Q, R> method,
      Q request,
      Consumer<R> onResponse,
      Consumer<RaftGraphException> onFailure) {
    NodeInfo node = selector.selectNode(context.client().getTopology().getNodes());
    Channel channel = context.getChannel(node.getId());
    if (hasTimedOut) {
      // Whatever dropped the previous node's connection may have dropped this one too.
      hasTimedOut = false;
      ConsumerContext.replaceConnection(channel);
    }
    UnaryCalls.sendCall(channel, method, request, CALL_TIMEOUT.toMillis())
        .whenCompleteAsync(
            (response, failure) -> {
              if (failure == null) {
                selector.recordSuccess();
                onResponse.accept(response);
              } else {
                if (selector.recordFailure(node)) {
                  hasTimedOut =
                      Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED;
                }
                onFailure.accept(ConsumerContext.convertFailure(failure, channel));
              }
            },
            context.getIoExecutor());
  }
}

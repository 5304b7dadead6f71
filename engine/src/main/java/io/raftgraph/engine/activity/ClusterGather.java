package io.raftgraph.engine.activity;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Sends a request to every loop of every node, and merges the answers. It needs no leader, and a
 * node that does not answer in time is only reported.
 *
 * @param answerOnLoop runs on the loop whose index it gets
 * @param merge combines any number of answers into one of bounded size, and must be associative
 * @param describeUnreachable returns the answer that stands for a silent node
 */
record ClusterGather<Q extends MessageLite, R extends MessageLite>(
    MessageType messageType,
    Parser<Q> requestParser,
    Parser<R> responseParser,
    BiFunction<Integer, Q, R> answerOnLoop,
    BiFunction<Q, List<R>, R> merge,
    IntFunction<R> describeUnreachable) {
  private static final long NODE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /** Makes {@code loop} answer the calls of {@link #gatherNodes} for its whole node. */
  void registerCall(EngineLoop loop) {
    loop.getCalls()
        .register(
            messageType,
            (caller, body) ->
                gatherLoops(
                    loop,
                    body.readMessage(requestParser),
                    answer -> caller.reply().writeMessage(answer)));
  }

  void gatherNodes(EngineLoop loop, Q request, Consumer<R> onMerged) {
    List<NodeInfo> nodes = loop.getTopology().getClusterMap().getNodesList();
    Consumer<R> onAnswer = createCollector(request, nodes.size(), onMerged);
    for (NodeInfo node : nodes) {
      loop.getCalls()
          .callAnyLoop(
              node.getId(),
              messageType,
              loop.getNowNs() + NODE_TIMEOUT_NS,
              ShardCall.of(
                  output -> output.writeMessage(request),
                  reply -> onAnswer.accept(reply.readMessage(responseParser)),
                  _ -> onAnswer.accept(describeUnreachable.apply(node.getId()))));
    }
  }

  private void gatherLoops(EngineLoop loop, Q request, Consumer<R> onMerged) {
    Consumer<R> onAnswer = createCollector(request, loop.getNode().getLoops().size(), onMerged);
    loop.getNode()
        .broadcast(
            otherLoop -> {
              R answer = answerOnLoop.apply(otherLoop.getIndex(), request);
              loop.execute(() -> onAnswer.accept(answer));
            });
  }

  private Consumer<R> createCollector(Q request, int answerCount, Consumer<R> onMerged) {
    List<R> answers = new ArrayList<>();
    return answer -> {
      answers.add(answer);
      if (answers.size() == answerCount) {
        onMerged.accept(merge.apply(request, answers));
      }
    };
  }
}

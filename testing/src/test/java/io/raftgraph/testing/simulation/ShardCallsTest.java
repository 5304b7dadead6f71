package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardCallsTest {
  /** A message type, which has no handler as a call. */
  private static final MessageType CALL_TYPE = MessageType.LEADERSHIP_REQUEST;

  @Test
  void callTriesEveryReplicaIfItsFirstNodeHasNone() {
    try (ScriptedStreams streams = new ScriptedStreams(4, Map.of())) {
      streams.cluster.formatChecker.uncheckedType = CALL_TYPE;
      SimulatedProcess leader = streams.findLeader(0).process;
      EngineLoop loop = leader.findReplica(0).getLoop();
      List<Integer> replicaNodes = loop.getTopology().getReplicaNodes(0);
      streams
          .cluster
          .getMachines()
          .forEach(machine -> registerHandler(machine, replicaNodes.getLast()));
      int firstNode =
          streams.cluster.getMachines().stream()
              .map(machine -> machine.nodeId)
              .filter(nodeId -> !replicaNodes.contains(nodeId))
              .findFirst()
              .orElseThrow();
      List<String> results = new ArrayList<>();
      ShardCall call =
          ShardCall.of(
              _ -> {}, _ -> results.add("reply"), error -> results.add(error.getMessage()));

      leader.runOnLoop(
          loop,
          () ->
              loop.getCalls()
                  .callNodeThenAnyReplica(
                      firstNode, 0, CALL_TYPE, loop.getNowNs() + 5 * SECOND_NS, call));

      streams.runUntil(() -> !results.isEmpty());
      assertThat(results).containsExactly("reply");
    }
  }

  private static void registerHandler(Machine machine, int replyingNode) {
    for (EngineLoop loop : machine.process.getLoops()) {
      machine
          .process
          .getEngine()
          .getReplicas(loop)
          .registerCallHandler(
              CALL_TYPE,
              (_, caller, _) -> {
                if (machine.nodeId == replyingNode) {
                  caller.reply();
                } else {
                  caller.redirect(Errors.createDetail(ErrorCode.UNAVAILABLE, "refusal"));
                }
              });
    }
  }
}

package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.raft.HistoryEpochs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class ConcurrentOverrideTest {
  private static final int NODE_COUNT = 4;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(10);

  @AutoClose
  private final BlockingCluster cluster = new BlockingCluster(1, NODE_COUNT, 3, Map.of());

  @Test
  void overrideFollowsAnEpochThatOnlyOtherShardsHaveStored() {
    List<Integer> replicaIds =
        cluster.cluster.findNewestTopology().orElseThrow().getReplicaNodes(0);
    Replica neighbor = cluster.getReplica(cluster.findLeader(1).orElseThrow(), 1);
    Runnable storeEpoch = () -> neighbor.getEvaluator().getOverrideState().setRepairedEpoch(0, 100);
    neighbor.getLoop().execute(() -> neighbor.awaitWritable(Waiter.of(storeEpoch, () -> {})));
    cluster.runFor(PHASE_DURATION);
    replicaIds.subList(0, 2).forEach(id -> cluster.crashNode(id, Duration.ofHours(1)));
    cluster.runFor(PHASE_DURATION);

    cluster.forceLeader(replicaIds.getLast(), 0);

    assertThat(HistoryEpochs.getEpoch(cluster.getReplica(replicaIds.getLast(), 0).getTerm()))
        .isGreaterThan(100);
  }

  @Test
  void nodeThatKnowsOnlyALostOverrideDoesNotStopTheShard() {
    List<Integer> replicaIds =
        cluster.cluster.findNewestTopology().orElseThrow().getReplicaNodes(0).stream()
            .sorted()
            .toList();
    int observerId =
        IntStream.rangeClosed(1, NODE_COUNT)
            .filter(id -> !replicaIds.contains(id))
            .findFirst()
            .orElseThrow();
    int firstSurvivorId = replicaIds.getLast();
    int secondSurvivorId = replicaIds.getFirst();
    replicaIds.subList(0, 2).forEach(id -> cluster.crashNode(id, Duration.ofSeconds(25)));
    cluster.runFor(PHASE_DURATION);
    cluster.forceLeader(firstSurvivorId, 0);
    putVertex(observerId);
    cluster.runFor(PHASE_DURATION);
    cluster.crashNode(firstSurvivorId, Duration.ofHours(1));
    cluster.isolateNode(observerId);
    cluster.isolateNode(secondSurvivorId);
    cluster.runFor(PHASE_DURATION);
    cluster.forceLeader(secondSurvivorId, 0);

    cluster.healNetwork();
    cluster.runFor(PHASE_DURATION);

    putVertex(observerId);
    for (SimulatedProcess process : cluster.cluster.getProcesses()) {
      for (EngineLoop loop : process.getLoops()) {
        assertThat(HistoryEpochs.getEpoch(loop.getTopology().getLeaderTerm(0)))
            .isEqualTo(secondSurvivorId);
      }
    }
  }

  @Test
  void waitingFetchDoesNotContinueInTheNewHistory() {
    Focus.OVERRIDES.runSeed(75, new Coverage());
  }

  private void putVertex(int nodeId) {
    cluster.call(
        nodeId,
        Mutations.createRequest(
            Mutations.putVertex(BlockingCluster.findVertex("account", 0), Map.of())),
        WriteResponse.parser());
  }
}

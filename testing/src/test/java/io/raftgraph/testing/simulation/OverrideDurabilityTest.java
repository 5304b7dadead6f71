package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.raft.RaftNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stalls disks around the override of an isolated leader that has uncommitted entries. */
class OverrideDurabilityTest {
  // The calls of RepairSource.
  private static final MessageType GET_MANIFEST = new MessageType(120);
  private static final MessageType READ_RECORDS = new MessageType(121, true);

  private final ScriptedShard shard = new ScriptedShard(Map.of());
  private final SimulatedCluster cluster = shard.cluster;
  private final Machine survivor = shard.findLeader();

  @BeforeEach
  void isolateSurvivorWithUncommittedEntries() {
    shard.simulation.faults.injectFault(Fault.ISOLATION, survivor, 1000 * SECOND_NS);
    shard.sendWrite(survivor);
    shard.scheduler.runFor(3 * SECOND_NS);
    RaftNode raft = shard.getReplica(survivor).getRaft();
    assertThat(raft.lastIndex()).isGreaterThan(raft.commitIndex());
  }

  @AfterEach
  void healAndCheckConvergence() {
    try (cluster) {
      shard.simulation.faults.healCluster();
      shard.simulation.clients.stopLoad();
      Convergence.awaitConvergence(cluster, shard.simulation.clients, List::of);
      Convergence.checkDigests(cluster);
      Convergence.checkSegments(cluster);
    }
  }

  @Test
  void operatorGetsSuccessOnlyWhenTheOverrideIsDurable() {
    survivor.stallsWalSyncs = true;
    List<Message> results = startOverride();
    assertThat(results).isEmpty();

    survivor.stallsWalSyncs = false;
    shard.runUntil(() -> !results.isEmpty());
    cluster.cutPower(survivor, 0);
    shard.startNode(survivor);

    assertThat(results).singleElement().isNotInstanceOf(ErrorDetail.class);
    assertThat(getEpoch(survivor)).isPositive();
  }

  @Test
  void emptyReplicaCopiesNothingBeforeTheNewEpochIsDurable() {
    Machine wiped = cluster.getOtherMachines(survivor).getFirst();
    cluster.getOtherMachines(survivor).forEach(shard::stopNode);
    wiped.disk.wipe();
    shard.startNode(wiped);
    shard.forceLeader(survivor, 0);

    wiped.stallsWalSyncs = true;
    shard.simulation.faults.healCluster();
    boolean hasCopied =
        shard.scheduler.runUntil(
            () -> wiped.process.hasReplicaMatching(0, replica -> replica.getAppliedIndex() > 0),
            5 * SECOND_NS);
    boolean hasLeftOldEpoch = shard.getReplica(wiped) == null;
    cluster.cutPower(wiped, 0);
    wiped.stallsWalSyncs = false;

    assertThat(hasCopied).isFalse();
    assertThat(hasLeftOldEpoch).isTrue();
  }

  @Test
  void sourceRefusesTheOldEpochBeforeItAppliesItsOverride() {
    assertThat(requestManifest()).containsExactly(true);

    survivor.stallsWalSyncs = true;
    startOverride();
    List<Boolean> successes = requestManifest();
    survivor.stallsWalSyncs = false;

    assertThat(successes).containsExactly(false);
  }

  @Test
  void sourceDiscardsAReadThatWasQueuedBeforeItsOverride() {
    assertThat(requestRecords()).containsExactly(true);

    survivor.stallsBackgroundTasks = true;
    List<Boolean> successes = requestRecords();
    assertThat(startOverride()).singleElement().isNotInstanceOf(ErrorDetail.class);
    assertThat(successes).isEmpty();
    survivor.stallsBackgroundTasks = false;
    shard.scheduler.runFor(SECOND_NS);

    assertThat(successes).containsExactly(false);
  }

  private List<Message> startOverride() {
    List<Message> results = new ArrayList<>();
    ClientConnection.sendRequest(
        cluster,
        survivor.process,
        OverrideSimulation.createRequest(survivor.nodeId, 0),
        results::add);
    shard.scheduler.runFor(SECOND_NS / 2);
    assertThat(getEpoch(survivor)).isPositive();
    return results;
  }

  private List<Boolean> requestManifest() {
    return callSurvivorInOldEpoch(GET_MANIFEST, request -> request.writeVarint(0));
  }

  /**
   * Requests the first entry: after the index to pin come the range, the byte limit and the
   * compression flag.
   */
  private List<Boolean> requestRecords() {
    return callSurvivorInOldEpoch(
        READ_RECORDS,
        request ->
            request
                .writeVarint(0)
                .writeVarint(1)
                .writeVarint(1)
                .writeVarint(1 << 10)
                .writeBoolean(false));
  }

  /** Returns the list that receives whether the call succeeded. */
  private List<Boolean> callSurvivorInOldEpoch(
      MessageType type, Consumer<WireWriter> writeArguments) {
    List<Boolean> successes = new ArrayList<>();
    EngineLoop loop = shard.getReplica(survivor).getLoop();
    ShardCall call =
        ShardCall.of(
            request -> writeArguments.accept(request.writeVarint(0)),
            _ -> successes.add(true),
            _ -> successes.add(false));
    survivor.process.runOnLoop(
        loop,
        () ->
            loop.getCalls()
                .callNode(survivor.nodeId, 0, type, loop.getNowNs() + 60 * SECOND_NS, call));
    shard.scheduler.runFor(SECOND_NS / 2);
    return successes;
  }

  private int getEpoch(Machine machine) {
    return HistoryEpochs.getEpoch(shard.getReplica(machine).getTerm());
  }
}

package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Interrupts replicas that discard a replaced history. {@link CommitObserver} checks every applied
 * entry.
 */
class OverrideFailureTest {
  private static final long SECOND_NS = Scheduler.SECOND_NS;
  private static final long DELAY_NS = 500 * Scheduler.MICROSECOND_NS;
  private static final long UNTIL_HEALED_NS = 1000 * SECOND_NS;
  private static final Map<String, String> SETTINGS =
      Map.of("log.segment.size", "4KiB", "wal.file.size", "64KiB", "checkpoint.log.size", "8KiB");

  @Test
  void powerLossAtAnyPointOfTheDiscardNeverMixesHistories() {
    for (int trial = 0; trial < 60; trial++) {
      Scheduler scheduler = new Scheduler(new SplittableRandom(trial));
      Profile profile =
          new Profile(3, 1, 3, 4, 1, DELAY_NS, DELAY_NS, SECOND_NS, List.of(), SETTINGS);
      try (SimulatedCluster cluster = new SimulatedCluster(scheduler, profile, new Coverage())) {
        interruptDiscard(cluster, trial * DELAY_NS / 5);
      }
    }
  }

  private static void interruptDiscard(SimulatedCluster cluster, long powerLossDelayNs) {
    Scheduler scheduler = cluster.scheduler;
    Clients clients = new Clients(cluster);
    FaultInjector faults = new FaultInjector(cluster);
    Machine first = cluster.getMachine(1);
    Machine survivor = cluster.getMachine(3);
    clients.startLoad();
    scheduler.runFor(SECOND_NS);

    // The first override leaves nodes 1 and 2 as all the voters, so they can elect without node 3.
    cluster.crashNode(survivor, UNTIL_HEALED_NS);
    cluster.crashNode(cluster.getMachine(2), 3 * SECOND_NS);
    overrideShard(cluster, first);
    assertThat(
            scheduler.runUntil(
                () ->
                    first
                        .process
                        .findReplica(0)
                        .getAppliedState()
                        .getConfiguration()
                        .voters()
                        .equals(List.of(1, 2)),
                10 * SECOND_NS))
        .isTrue();
    scheduler.runFor(2 * SECOND_NS);

    faults.injectFault(Fault.ISOLATION, survivor, 3 * SECOND_NS);
    survivor.downUntilNs = 0;
    overrideShard(cluster, survivor);
    Replica replaced = first.process.findReplica(0);
    while (!replaced.isClosed()) {
      scheduler.runFor(DELAY_NS / 5);
    }
    scheduler.runFor(powerLossDelayNs);
    cluster.cutPower(survivor, UNTIL_HEALED_NS);
    cluster.getOtherMachines(survivor).forEach(machine -> cluster.cutPower(machine, 0));
    scheduler.runFor(3 * SECOND_NS);

    faults.healCluster();
    clients.stopLoad();
    Convergence.awaitSettlement(cluster, clients, List::of);
    Convergence.checkDigests(cluster);
    Convergence.checkSegments(cluster);
  }

  private static void overrideShard(SimulatedCluster cluster, Machine machine) {
    cluster.scheduler.runFor(2 * SECOND_NS);
    List<Message> results = new ArrayList<>();
    ClientConnection.sendRequest(
        cluster,
        machine.process,
        ForceLeaderRequest.newBuilder().setNode(machine.nodeId).setAcceptDataLoss(true).build(),
        results::add);
    cluster.scheduler.runUntil(() -> !results.isEmpty(), SECOND_NS);
    assertThat(results).singleElement().isNotInstanceOf(ErrorDetail.class);
  }
}

package io.raftgraph.testing.simulation;

import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.testing.history.AttributionChecker;
import io.raftgraph.testing.history.History;

/** Gives each write a principal, enables request ids at a random time, and checks the changes. */
final class AttributionOperator {
  private static final long MEAN_SWITCH_DELAY_NS = 2 * Scheduler.SECOND_NS;
  private static final long RETRY_DELAY_NS = 100 * Scheduler.MILLISECOND_NS;

  private final SimulatedCluster cluster;
  private long switchStartNs = Long.MAX_VALUE;
  private long switchEndNs = Long.MAX_VALUE;

  /** Must precede the arrival of the first write. */
  AttributionOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.hasPrincipals = true;
    // IndexOperator replaces the whole schema.
    if (!cluster.profile.hasIndex()) {
      cluster.scheduler.scheduleRandomly(MEAN_SWITCH_DELAY_NS, this::enableRequestIds);
    }
  }

  void checkChanges(History history) {
    new AttributionChecker(
            history, cluster.observer.getChangesByShard(), switchStartNs, switchEndNs)
        .checkChanges();
  }

  private void enableRequestIds() {
    switchStartNs = Math.min(switchStartNs, cluster.scheduler.getNowNs());
    ClientConnection.sendToRandomNode(
        cluster,
        ApplySchemaRequest.newBuilder()
            .setSchema(Schema.newBuilder().setAttribution("request"))
            .setWaitMs(1000)
            .build(),
        result -> {
          if (result instanceof ApplySchemaResponse response && !response.hasPendingChange()) {
            switchEndNs = cluster.scheduler.getNowNs();
            cluster.coverage.increment("attribution.switches");
          } else {
            cluster.scheduler.scheduleRandomly(RETRY_DELAY_NS, this::enableRequestIds);
          }
        });
  }
}

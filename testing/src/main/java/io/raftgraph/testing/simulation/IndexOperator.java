package io.raftgraph.testing.simulation;

import com.google.common.collect.Streams;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.testing.history.Workload;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Declares a traversal index in a run, and now and then changes or removes it. The checkers of the
 * clients' history then cover the reads that it answers.
 */
final class IndexOperator {
  private static final long RETRY_DELAY_NS = 100 * Scheduler.MILLISECOND_NS;
  private static final long CHANGE_INTERVAL_NS = 5 * Scheduler.SECOND_NS;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final IndexCoverageChecker coverageChecker;
  private boolean changesDeclaration;
  private boolean isApplying;

  /** Does nothing unless the profile has index nodes. */
  IndexOperator(SimulatedCluster cluster, long thinkTimeNs) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    coverageChecker = new IndexCoverageChecker(cluster, thinkTimeNs);
    if (cluster.profile.hasIndex()) {
      changesDeclaration = scheduler.drawChance(0.3);
      applySchema(drawNewestCount(Workload.createIndexSchema(true, List.of("out", "in"))));
      coverageChecker.start();
    }
  }

  void stopLoad() {
    changesDeclaration = false;
    coverageChecker.stop();
  }

  /** Compares each index with the shards, which must have converged. */
  void checkIndexes(Clients clients, Supplier<List<String>> otherUnmetConditions) {
    if (!cluster.profile.hasIndex()) {
      return;
    }
    Convergence.awaitConvergence(
        cluster,
        clients,
        () ->
            Streams.concat(
                    otherUnmetConditions.get().stream(),
                    isApplying ? Stream.of("the schema is being applied") : Stream.empty(),
                    IndexContentChecker.findUnmetConditions(cluster).stream())
                .toList());
    IndexContentChecker.checkContent(cluster);
  }

  private void applySchema(Schema schema) {
    isApplying = true;
    ClientConnection.sendToRandomNode(
        cluster,
        ApplySchemaRequest.newBuilder().setSchema(schema).setWaitMs(1000).build(),
        result -> {
          if (result instanceof ApplySchemaResponse response && !response.hasPendingChange()) {
            isApplying = false;
            cluster.coverage.increment("index.declarations");
            scheduler.scheduleRandomly(CHANGE_INTERVAL_NS, this::changeDeclaration);
          } else {
            scheduler.scheduleRandomly(RETRY_DELAY_NS, () -> applySchema(schema));
          }
        });
  }

  /** Sometimes limits the lists of {@code schema} to their newest edges. */
  private Schema drawNewestCount(Schema schema) {
    if (!scheduler.drawChance(0.25)) {
      return schema;
    }
    int count = scheduler.drawElement(List.of(1, 2, 4, 8));
    Schema.Builder limited = schema.toBuilder();
    schema
        .getTraversalIndex()
        .getEdgesMap()
        .forEach(
            (label, edges) ->
                limited
                    .getTraversalIndexBuilder()
                    .putEdges(label, edges.toBuilder().setNewest(count).build()));
    return limited.build();
  }

  private void changeDeclaration() {
    if (changesDeclaration) {
      Schema schema =
          Workload.createIndexSchema(
              scheduler.drawChance(0.5),
              scheduler.drawElement(List.of(List.of("out"), List.of("out", "in"))));
      applySchema(
          scheduler.drawChance(0.2)
              ? schema.toBuilder().clearTraversalIndex().build()
              : drawNewestCount(schema));
    }
  }
}

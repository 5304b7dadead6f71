package io.raftgraph.testing.simulation;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.EdgeSchema;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexSchema;
import io.raftgraph.protocol.v1.WriteRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A run in which two operators change the schema under faults. Clients keep rewriting a few
 * elements, mostly with the types that the operators declare, so many changes race with a violating
 * write or with its correction.
 */
final class SchemaSimulation {
  private static final int OPERATOR_COUNT = 2;
  private static final int KEY_COUNT = 3;
  private static final long APPLY_INTERVAL_NS = 300 * Scheduler.MILLISECOND_NS;
  private static final Map<String, Object> VALUES_BY_TYPE =
      Map.of("integer", 7L, "string", "7", "double", 7.5);
  private static final List<String> TYPES = VALUES_BY_TYPE.keySet().stream().sorted().toList();

  /** Declared by no schema. */
  private static final VertexId UNDECLARED_VERTEX = Elements.createVertexId("device", "d");

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SchemaChecker checker;
  private final double violationProbability;
  private String usualType = "integer";
  private boolean isRunning = true;

  private SchemaSimulation(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    checker = new SchemaChecker(cluster.profile.shardCount(), cluster.coverage);
    violationProbability = scheduler.drawElement(List.of(0.01, 0.05, 0.15));
    cluster.observer.commitListener = (replica, entry, _) -> checker.checkCommit(replica, entry);
  }

  static void runSeed(long seed, Coverage coverage) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    Profile profile = Profile.draw(scheduler);
    // The lowest rate scans one row at a time.
    profile.settings().put("schema.scan.rate", scheduler.drawElement(List.of("8KiB", "64MiB")));
    try (SimulatedCluster cluster = new SimulatedCluster(scheduler, profile, coverage)) {
      cluster.logEvent(profile.toString());
      new SchemaSimulation(cluster).runAndCheck();
    }
  }

  private void runAndCheck() {
    FaultInjector faults = new FaultInjector(cluster);
    for (int client = 0; client < cluster.profile.clientCount(); client++) {
      sendWrite();
    }
    for (int operator = 0; operator < OPERATOR_COUNT; operator++) {
      applySchema();
    }
    faults.startRandomFaults();
    scheduler.runFor(Simulation.FAULT_PHASE_NS);
    faults.healCluster();
    isRunning = false;
    faults.awaitLongPauses();
    Convergence.awaitConvergence(cluster, new Clients(cluster), checker::findUnmetConditions);
    Convergence.checkInternalErrors(cluster);
  }

  private void applySchema() {
    if (!isRunning) {
      return;
    }
    Schema schema = drawSchema();
    ClientConnection.sendToRandomNode(
        cluster,
        ApplySchemaRequest.newBuilder()
            .setSchema(schema)
            .setRescan(scheduler.drawChance(0.1))
            .build(),
        result -> {
          if (result instanceof ApplySchemaResponse response) {
            checker.checkAcknowledgement(schema, response.getVersion());
            cluster.coverage.increment("schema.acknowledged");
          }
          scheduler.scheduleRandomly(APPLY_INTERVAL_NS, this::applySchema);
        });
  }

  private Schema drawSchema() {
    Schema.Builder schema = Schema.newBuilder();
    if (scheduler.drawChance(0.4)) {
      usualType = scheduler.drawChance(0.2) ? scheduler.drawElement(TYPES) : usualType;
      return schema.build();
    }
    schema.setStrict(scheduler.drawChance(0.4));
    if (schema.getStrict() || scheduler.drawChance(0.5)) {
      schema.putVertices(
          "account", VertexSchema.newBuilder().putProperties("p", usualType).build());
    }
    if (schema.getStrict() || scheduler.drawChance(0.7)) {
      schema.putEdges("paid", EdgeSchema.newBuilder().putProperties("p", usualType).build());
    }
    return schema.build();
  }

  private void sendWrite() {
    if (!isRunning) {
      return;
    }
    Mutation mutation = drawMutation();
    long minVersion = checker.getAcknowledgedVersion();
    ClientConnection.sendToRandomNode(
        cluster,
        WriteRequest.newBuilder()
            .addMutations(mutation)
            .setTimeoutMs(Clients.REQUEST_TIMEOUT_MS)
            .build(),
        result -> {
          checkResult(mutation, result, minVersion);
          scheduler.scheduleRandomly(Clients.DEFAULT_THINK_TIME_NS, this::sendWrite);
        });
  }

  /** Whether an increment is refused also depends on the stored value. */
  private void checkResult(Mutation mutation, Message result, long minVersion) {
    if (result instanceof ErrorDetail error
        && error.getCode() == ErrorCode.INVALID_ARGUMENT
        && !mutation.hasDeleteVertex()
        && mutation.getPutVertex().getIncrementsCount() == 0) {
      checker.checkRefusal(mutation, minVersion);
      cluster.coverage.increment("schema.write_refused");
    }
  }

  private Mutation drawMutation() {
    VertexId source = drawAccount();
    VertexId target = drawAccount();
    Map<String, Object> properties = new HashMap<>(Map.of("p", VALUES_BY_TYPE.get(usualType)));
    boolean isViolating = scheduler.drawChance(violationProbability);
    switch (isViolating ? scheduler.getRandom().nextInt(5) : -1) {
      case 0, 1 -> properties.put("p", VALUES_BY_TYPE.get(scheduler.drawElement(TYPES)));
      case 2 -> properties.put("undeclared", true);
      case 3 -> target = UNDECLARED_VERTEX;
      case 4 -> {
        Mutation.Builder increment = Mutations.putVertex(source, Map.of()).toBuilder();
        increment.getPutVertexBuilder().addIncrements(Elements.createProperty("p", 0.5));
        return increment.build();
      }
      default -> {
        if (scheduler.drawChance(0.15)) {
          return Mutations.deleteVertex(scheduler.drawChance(0.5) ? UNDECLARED_VERTEX : source);
        }
      }
    }
    boolean isReplace = scheduler.drawChance(0.7);
    Mutation.Builder put;
    if (scheduler.drawChance(0.3)) {
      put = Mutations.putVertex(source, properties).toBuilder();
      put.getPutVertexBuilder().setReplace(isReplace);
    } else {
      // A new timestamp moves the edge within its list, possibly across the position of a scan.
      long timestampMs = scheduler.getRandom().nextInt(10);
      put = Mutations.putEdge(source, "paid", target, "", timestampMs, properties).toBuilder();
      put.getPutEdgeBuilder().setReplace(isReplace);
    }
    return put.build();
  }

  private VertexId drawAccount() {
    return Elements.createVertexId("account", "a" + scheduler.getRandom().nextInt(KEY_COUNT));
  }
}

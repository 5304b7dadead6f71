package io.raftgraph.testing.simulation;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A run in which clients page through filtered scans under faults, while others put and delete the
 * vertices, and an operator adds and removes property indexes.
 */
final class LookupSimulation {
  private static final String LABEL = "account";
  private static final int VERTEX_COUNT = 300;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomLookups values;
  private final List<LookupChecker.Lookup> lookups = new ArrayList<>();

  /** By shard: the last acknowledged change. Without force-leader it equals its version. */
  private final long[] acknowledgedSequences;

  private boolean isRunning = true;

  private LookupSimulation(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    values = new RandomLookups(scheduler.getRandom());
    acknowledgedSequences = new long[cluster.profile.shardCount()];
  }

  static void runSeed(long seed, Coverage coverage) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    Profile profile = Profile.draw(scheduler);
    // At the lowest rate, a build outlasts many lookups and faults.
    // The low limit holds only a few blocks, so indexes are dropped while lookups run.
    profile
        .settings()
        .put("property_index.memory.size", scheduler.drawElement(List.of("12KiB", "1GiB", "1GiB")));
    profile.settings().put("schema.scan.rate", scheduler.drawElement(List.of("16KiB", "64MiB")));
    try (SimulatedCluster cluster = new SimulatedCluster(scheduler, profile, coverage)) {
      cluster.logEvent(profile.toString());
      new LookupSimulation(cluster).runAndCheck();
    }
  }

  private void runAndCheck() {
    FaultInjector faults = new FaultInjector(cluster);
    for (int client = 0; client < cluster.profile.clientCount(); client++) {
      sendWrite();
    }
    startLookup();
    startLookup();
    applySchema();
    scheduler.runFor(Scheduler.SECOND_NS);
    faults.startRandomFaults();
    scheduler.runFor(Simulation.FAULT_PHASE_NS);
    faults.healCluster();
    isRunning = false;
    faults.awaitLongPauses();
    Convergence.awaitConvergence(cluster, new Clients(cluster), List::of);
    Convergence.checkInternalErrors(cluster);
    if (lookups.isEmpty()) {
      throw new AssertionError("no lookup was completed, so the run checks nothing");
    }
    for (int shard = 0; shard < acknowledgedSequences.length; shard++) {
      LookupChecker.checkLookups(lookups, shard, cluster.observer.getChangesByShard().get(shard));
    }
  }

  private void applySchema() {
    Schema.Builder schema = Schema.newBuilder();
    for (String name : RandomLookups.PROPERTY_NAMES) {
      if (scheduler.drawChance(0.8)) {
        schema.putVerticesBuilderIfAbsent(LABEL).addIndexes(name);
      }
    }
    sendRequest(
        ApplySchemaRequest.newBuilder().setSchema(schema).build(),
        _ -> scheduler.scheduleRandomly(2 * Scheduler.SECOND_NS, this::applySchema));
  }

  private void sendWrite() {
    VertexId vertex =
        Elements.createVertexId(LABEL, "a" + scheduler.getRandom().nextInt(VERTEX_COUNT));
    Mutation mutation =
        scheduler.drawChance(0.15)
            ? Mutations.deleteVertex(vertex)
            : Mutations.putVertex(vertex, values.drawProperties());
    int shard = ShardRouting.getShard(vertex, acknowledgedSequences.length);
    sendRequest(
        Mutations.createRequest(mutation).toBuilder()
            .setTimeoutMs(Clients.REQUEST_TIMEOUT_MS)
            .build(),
        result -> {
          if (result instanceof WriteResponse response) {
            acknowledgedSequences[shard] =
                Math.max(acknowledgedSequences[shard], response.getResults(0).getVersion());
          }
          scheduler.scheduleRandomly(Clients.DEFAULT_THINK_TIME_NS, this::sendWrite);
        });
  }

  private void startLookup() {
    ScanVerticesRequest request =
        ScanVerticesRequest.newBuilder()
            .setLabel(LABEL)
            .setFilter(values.drawFilter())
            .setPageSize(scheduler.drawChance(0.5) ? 0 : scheduler.getRandom().nextInt(3, 40))
            .setTimeoutMs(Clients.REQUEST_TIMEOUT_MS)
            .build();
    readPage(request, acknowledgedSequences.clone(), new ArrayList<>());
  }

  /** Repeats a failed page, so that a scan spans faults and schema changes. */
  private void readPage(ScanVerticesRequest request, long[] minSequences, List<Vertex> vertices) {
    sendRequest(
        request,
        result -> {
          Runnable nextStep = () -> readPage(request, minSequences, vertices);
          if (result instanceof ScanVerticesResponse page) {
            cluster.coverage.increment(
                page.getUsedPropertyIndex() ? "lookup.indexed_pages" : "lookup.scanned_pages");
            vertices.addAll(page.getVerticesList());
            if (page.hasNextPageToken()) {
              ScanVerticesRequest next =
                  request.toBuilder().setPageToken(page.getNextPageToken()).build();
              nextStep = () -> readPage(next, minSequences, vertices);
            } else {
              lookups.add(
                  new LookupChecker.Lookup(
                      request.getFilter(), minSequences, getLastSequences(), vertices));
              nextStep = this::startLookup;
            }
          }
          scheduler.scheduleRandomly(Clients.DEFAULT_THINK_TIME_NS, nextStep);
        });
  }

  private long[] getLastSequences() {
    return IntStream.range(0, acknowledgedSequences.length)
        .mapToLong(cluster.observer::getLastSequence)
        .toArray();
  }

  private void sendRequest(Message request, Consumer<Message> onResult) {
    if (isRunning) {
      ClientConnection.sendToRandomNode(cluster, request, onResult);
    }
  }
}

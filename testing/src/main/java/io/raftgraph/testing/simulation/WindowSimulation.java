package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.WindowChecker.AMOUNT;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WindowLimit;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A run in which clients race to fill the {@code if_within} limit of one card under faults, and
 * aggregate its long list, while an operator adds and removes {@code window_aggregates}.
 */
final class WindowSimulation {
  private static final String LABEL = "paid";
  private static final VertexId CARD = Elements.createVertexId("card", "c");
  private static final VertexId MERCHANT = Elements.createVertexId("merchant", "m");

  /** The initial edges have the timestamps from 0 to this, and the amount 1. */
  private static final int INITIAL_EDGE_COUNT = 1400;

  /** The clients change the edges of every this many initial keys. */
  private static final int KEY_INTERVAL = 100;

  private static final WindowLimit LIMIT =
      WindowLimit.newBuilder()
          .setWindowMs(1200)
          .setMaxCount(INITIAL_EDGE_COUNT - 3)
          .setProperty(AMOUNT)
          .setMaxSum(Elements.createValue(3000))
          .build();

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final WindowChecker checker = new WindowChecker(LIMIT);
  private final int shard;

  /** The sequence of the last acknowledged change. Without force-leader it equals its version. */
  private long acknowledgedSequence;

  private int loadedEdgeCount;
  private boolean isRunning = true;

  private WindowSimulation(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    shard = ShardRouting.getShard(CARD, cluster.profile.shardCount());
  }

  static void runSeed(long seed, Coverage coverage) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    Profile profile = Profile.draw(scheduler);
    try (SimulatedCluster cluster = new SimulatedCluster(scheduler, profile, coverage)) {
      cluster.logEvent(profile.toString());
      new WindowSimulation(cluster).runAndCheck();
    }
  }

  private void runAndCheck() {
    FaultInjector faults = new FaultInjector(cluster);
    loadEdges();
    applySchema();
    scheduler.runFor(Scheduler.SECOND_NS);
    faults.startRandomFaults();
    scheduler.runFor(Simulation.FAULT_PHASE_NS);
    faults.healCluster();
    isRunning = false;
    faults.awaitLongPauses();
    Convergence.awaitConvergence(cluster, new Clients(cluster), List::of);
    Convergence.checkInternalErrors(cluster);
    checker.checkChanges(cluster.observer.getChangesByShard().get(shard));
  }

  /** Writes the initial edges in batches, and then starts the clients. */
  private void loadEdges() {
    if (loadedEdgeCount == INITIAL_EDGE_COUNT) {
      for (int client = 0; client < cluster.profile.clientCount(); client++) {
        sendWrite();
      }
      sendQuery();
      return;
    }
    Mutation[] puts =
        IntStream.range(loadedEdgeCount, loadedEdgeCount + KEY_INTERVAL)
            .mapToObj(key -> createPut(key, key, Map.of(AMOUNT, 1)))
            .toArray(Mutation[]::new);
    sendRequest(
        createRequest(puts),
        result -> loadedEdgeCount += result instanceof WriteResponse ? KEY_INTERVAL : 0,
        this::loadEdges);
  }

  private void applySchema() {
    Schema.Builder schema = Schema.newBuilder();
    if (scheduler.drawChance(0.8)) {
      schema.putEdgesBuilderIfAbsent(LABEL).addWindowAggregates(AMOUNT);
    }
    sendRequest(
        ApplySchemaRequest.newBuilder().setSchema(schema).build(),
        _ -> {},
        () -> scheduler.scheduleRandomly(Scheduler.SECOND_NS, this::applySchema));
  }

  private void sendWrite() {
    int key = KEY_INTERVAL * scheduler.getRandom().nextInt(INITIAL_EDGE_COUNT / KEY_INTERVAL);
    Map<String, Object> properties =
        Map.of(AMOUNT, scheduler.getRandom().nextInt(600), WindowChecker.IS_LIMITED, true);
    Mutation mutation =
        scheduler.drawChance(0.25)
            ? Mutations.deleteEdge(CARD, LABEL, MERCHANT, "p" + key)
            : Mutations.withIfWithin(
                createPut(key, scheduler.getRandom().nextInt(1100, 1500), properties), LIMIT);
    long minSequence = acknowledgedSequence;
    sendRequest(
        createRequest(mutation),
        result -> {
          if (result instanceof ErrorDetail error
              && error.getCode() == ErrorCode.CONDITION_FAILED) {
            checker.addRefusal(
                minSequence, cluster.observer.getLastSequence(shard), mutation.getPutEdge());
            cluster.coverage.increment("window.refused_puts");
          } else if (result instanceof WriteResponse && mutation.hasPutEdge()) {
            cluster.coverage.increment("window.accepted_puts");
          }
        },
        this::sendWrite);
  }

  private void sendQuery() {
    long fromMs = scheduler.getRandom().nextInt(300);
    long toMs = scheduler.getRandom().nextInt(1200, 1600);
    long minSequence = acknowledgedSequence;
    Step.Builder step = Step.newBuilder().setDirection(Direction.OUT).addLabels(LABEL);
    sendRequest(
        TraverseRequest.newBuilder()
            .addStart(CARD)
            .addSteps(step.setFromMs(fromMs).setToMs(toMs))
            .setResult(TraverseRequest.Result.AGGREGATES)
            .setAggregates(
                AggregateRequest.newBuilder().addSum(AMOUNT).addMin(AMOUNT).addMax(AMOUNT))
            .setTimeoutMs(Clients.REQUEST_TIMEOUT_MS)
            .build(),
        result -> {
          if (result instanceof TraverseResponse response) {
            long maxSequence = cluster.observer.getLastSequence(shard);
            checker.addAggregates(minSequence, maxSequence, fromMs, toMs, response.getAggregates());
            cluster.coverage.increment(
                response.getEdgesExamined() == 0 ? "window.summarized_reads" : "window.scans");
          }
        },
        this::sendQuery);
  }

  private void sendRequest(Message request, Consumer<Message> onResult, Runnable sendNext) {
    if (!isRunning) {
      return;
    }
    ClientConnection.sendToRandomNode(
        cluster,
        request,
        result -> {
          if (result instanceof WriteResponse response) {
            acknowledgedSequence =
                Math.max(acknowledgedSequence, response.getResultsList().getLast().getVersion());
          }
          onResult.accept(result);
          scheduler.scheduleRandomly(Clients.DEFAULT_THINK_TIME_NS, sendNext);
        });
  }

  private static WriteRequest createRequest(Mutation... mutations) {
    return Mutations.createRequest(mutations).toBuilder()
        .setTimeoutMs(Clients.REQUEST_TIMEOUT_MS)
        .build();
  }

  private static Mutation createPut(int key, long timestampMs, Map<String, Object> properties) {
    Mutation.Builder put =
        Mutations.putEdge(CARD, LABEL, MERCHANT, "p" + key, timestampMs, properties).toBuilder();
    put.getPutEdgeBuilder().setReplace(true);
    return put.build();
  }
}

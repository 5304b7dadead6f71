package io.raftgraph.testing.simulation;

import com.google.protobuf.Message;
import io.raftgraph.engine.runtime.SharedRound;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.history.History;
import io.raftgraph.testing.history.Operation;
import io.raftgraph.testing.history.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the {@link Workload} to random nodes, retries writes, and records every attempt. */
final class Clients {
  private static final Logger LOG = LoggerFactory.getLogger(Clients.class);
  static final int REQUEST_TIMEOUT_MS = 500;
  static final long DEFAULT_THINK_TIME_NS = 15 * Scheduler.MILLISECOND_NS;
  private static final long POLICY_INTERVAL_NS = 400 * Scheduler.MILLISECOND_NS;
  private static final long RETRY_DELAY_NS = 20 * Scheduler.MILLISECOND_NS;
  private static final int READS_PER_STATEMENT = 3;
  private static final int ROUND_SAMPLE_COUNT = 4;

  private record PendingRead(int operationId, Message request) {}

  final History history;
  final Workload workload;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final IndexCoverageChecker coverageChecker;
  private long thinkTimeNs;
  private boolean running;
  private int pendingCount;

  Clients(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    coverageChecker = new IndexCoverageChecker(cluster, DEFAULT_THINK_TIME_NS);
    history = new History(scheduler::getNowNs);
    workload =
        new Workload(scheduler.getRandom(), cluster.profile.vertexCount(), REQUEST_TIMEOUT_MS);
    workload.setAttemptClock(this::readAttemptTimeMs);
    if (cluster.profile.hasIndex()) {
      workload.favorIndexedReads();
    }
  }

  void startLoad() {
    startLoad(DEFAULT_THINK_TIME_NS);
  }

  void startLoad(long meanThinkTimeNs) {
    thinkTimeNs = meanThinkTimeNs;
    running = true;
    for (int i = 0; i < cluster.profile.clientCount(); i++) {
      sendNextRequest();
    }
    if (cluster.profile.hasIndex()) {
      startStatement();
    }
  }

  /**
   * From now on, changes the think time and each node's CPU time and load signal about once per
   * second.
   */
  void varyLoad() {
    if (running) {
      thinkTimeNs = DEFAULT_THINK_TIME_NS * scheduler.drawElement(List.of(1, 8, 8, 8, 32, 256)) / 8;
      scheduler.scheduleRandomly(
          Scheduler.SECOND_NS / (thinkTimeNs < DEFAULT_THINK_TIME_NS ? 4 : 1), this::varyLoad);
    }
    for (Machine machine : cluster.getMachines()) {
      machine.cpuStepNs =
          running ? scheduler.drawElement(List.of(0, 0, 1, 20)) * Scheduler.MICROSECOND_NS : 0;
      if (machine.process != null) {
        machine.process.utilization = running ? scheduler.getRandom().nextDouble() : 0;
        machine.process.isBusy = scheduler.drawChance(machine.process.utilization);
      }
    }
  }

  /** From now on, switches the retention and a TTL between short and long about once per second. */
  void varyPolicies() {
    if (!running) {
      return;
    }
    boolean isShort = scheduler.drawChance(0.5);
    Message request =
        scheduler.drawChance(0.5)
            ? EdgeTtl.newBuilder()
                .setLabel(Workload.EDGE_LABEL)
                .setTtlMs(isShort ? 1000 : 0)
                .setConfirmDeletes(true)
                .build()
            : UpdateRetentionRequest.newBuilder()
                .setPolicy(
                    RetentionPolicy.newBuilder()
                        .setTimeMs(isShort ? 1000 : 3_600_000)
                        .setSizeBytes(isShort && scheduler.drawChance(0.5) ? 4 << 10 : 1 << 30))
                .build();
    sendWithRetries(
        request,
        scheduler.getRandom().nextInt(2),
        () -> scheduler.scheduleRandomly(POLICY_INTERVAL_NS, this::varyPolicies));
  }

  void stopLoad() {
    running = false;
  }

  int getPendingCount() {
    return pendingCount;
  }

  void sendUntilSuccessful(Message request) {
    sendWithRetries(request, Integer.MAX_VALUE, () -> {});
  }

  /** Sends and records one attempt. */
  void sendOnce(SimulatedProcess process, Message request, Consumer<Operation> onCompleted) {
    int operationId = history.beginOperation(request);
    ClientConnection.sendRequest(
        cluster,
        process,
        request,
        result -> {
          Operation operation = history.completeOperation(operationId, result);
          LOG.debug("{} {}", process.machine, operation);
          workload.observeOperation(operation);
          cluster.observer.earlyAcknowledgements.checkOperation(operation);
          cluster.coverage.increment(describeOutcome(operation));
          onCompleted.accept(operation);
        });
  }

  /** Writes have a time only after a recovery, because a rebuilt shard refuses the others. */
  private long readAttemptTimeMs() {
    if (cluster.observer.getLatestPlan().getId() == 0 || cluster.getProcesses().isEmpty()) {
      return 0;
    }
    return scheduler
        .drawElement(cluster.getProcesses())
        .getEngine()
        .getClock()
        .getSynchronizedTimeMs();
  }

  private void sendNextRequest() {
    if (running) {
      sendWithRetries(
          workload.createRequest(),
          scheduler.getRandom().nextInt(4),
          () -> scheduler.scheduleRandomly(thinkTimeNs, this::sendNextRequest));
    }
  }

  /**
   * Sends consecutive reads that share a quorum round, as those of a Cypher statement do. Each must
   * see the writes that were saved before the first, so all begin together in the history.
   */
  private void startStatement() {
    if (!running) {
      return;
    }
    SimulatedProcess process = scheduler.drawElement(cluster.getMachines()).process;
    if (process == null) {
      scheduler.scheduleRandomly(RETRY_DELAY_NS, this::startStatement);
      return;
    }
    List<PendingRead> reads = new ArrayList<>();
    for (int i = 0; i < READS_PER_STATEMENT; i++) {
      Message request = workload.createLeaderRead();
      reads.add(new PendingRead(history.beginOperation(request), request));
    }
    pendingCount++;
    var statement =
        new ClientConnection.Statement(
            process, scheduler.drawElement(process.getLoops()), new SharedRound());
    sampleSharedRound(statement, scheduler.getNowNs(), ROUND_SAMPLE_COUNT);
    continueStatement(statement, reads);
  }

  /** Checks the round on all shards, from about the time at which the first read sets it. */
  private void sampleSharedRound(
      ClientConnection.Statement statement, long startNs, int remainingCount) {
    long round = statement.round().getRound();
    if (round != 0) {
      coverageChecker.checkSharedRound(statement.process(), statement.loop(), round, startNs);
    }
    if (remainingCount > 0) {
      Runnable sample = () -> sampleSharedRound(statement, startNs, remainingCount - 1);
      scheduler.scheduleRandomly(
          cluster.profile.networkDelayNs(),
          () -> statement.process().runOnLoop(statement.loop(), sample));
    }
  }

  private void continueStatement(ClientConnection.Statement statement, List<PendingRead> reads) {
    if (reads.isEmpty() || !statement.process().isAlive()) {
      for (PendingRead read : reads) {
        var _ = history.completeOperation(read.operationId(), History.NO_RESPONSE);
      }
      pendingCount--;
      scheduler.scheduleRandomly(READS_PER_STATEMENT * thinkTimeNs, this::startStatement);
      return;
    }
    PendingRead read = reads.getFirst();
    boolean hasRound = statement.round().getRound() != 0;
    ClientConnection.sendStatementRead(
        cluster,
        statement,
        read.request(),
        result -> {
          Operation operation = history.completeOperation(read.operationId(), result);
          LOG.debug("{} {}", statement.process().machine, operation);
          cluster.coverage.add(
              "index.shared_round_reads", hasRound && !(result instanceof ErrorDetail) ? 1 : 0);
          continueStatement(statement, reads.subList(1, reads.size()));
        });
  }

  private void sendWithRetries(Message request, int retryCount, Runnable onDone) {
    pendingCount++;
    sendAttempt(
        request,
        retryCount,
        () -> {
          pendingCount--;
          onDone.run();
        });
  }

  private void sendAttempt(Message request, int retryCount, Runnable onDone) {
    SimulatedProcess process = scheduler.drawElement(cluster.getMachines()).process;
    if (process == null) {
      scheduler.scheduleRandomly(RETRY_DELAY_NS, () -> sendAttempt(request, retryCount, onDone));
      return;
    }
    sendOnce(
        process,
        request,
        operation -> {
          if (operation.result() instanceof ErrorDetail && retryCount > 0) {
            scheduler.scheduleRandomly(
                RETRY_DELAY_NS, () -> sendAttempt(request, retryCount - 1, onDone));
          } else {
            onDone.run();
          }
        });
  }

  private static String describeOutcome(Operation operation) {
    String outcome =
        switch (operation.result()) {
          case ErrorDetail error ->
              error.equals(History.NO_RESPONSE) ? "no_response" : error.getCode().name();
          case WriteResponse response when response.getDuplicate() -> "duplicate";
          default -> "ok";
        };
    String kind =
        switch (operation.request()) {
          case WriteRequest _ -> "write";
          case TraverseRequest traversal when !traversal.getPageToken().isEmpty() ->
              "read.later_page";
          case TraverseRequest traversal when traversal.getStepsCount() > 1 -> "read.multi_hop";
          case GetRequest _, TraverseRequest _ -> "read";
          default -> operation.request().getDescriptorForType().getName();
        };
    return kind + "." + outcome;
  }
}

package io.raftgraph.bench.repair;

import io.raftgraph.bench.cluster.ClusterControl;
import io.raftgraph.bench.cluster.ClusterStatuses;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import io.raftgraph.bench.payments.Period;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.ReplicaDigest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.VerifyReplicasRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Kills nodes, writes while they are down, and times their catch-up under a checked live load. */
final class RepairTrials {
  private static final Duration MAX_RUN_TIME = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(40);
  private static final Duration VERIFY_TIMEOUT = Duration.ofMinutes(10);

  private final BenchmarkSession session;
  private final RepairBenchmark.Plan plan;
  private final MissedWrites missedWrites;
  private final int shardCount;
  private final long edgesPerShard;
  private final long missedWritesPerShard;

  RepairTrials(BenchmarkSession session, RepairBenchmark.Plan plan) {
    this.session = session;
    this.plan = plan;
    missedWrites = new MissedWrites(session);
    shardCount = session.getAdminClient().getTopology().getShardCount();
    edgesPerShard = session.getWorkload().getDataSet().getTotalEdgeCount() / shardCount;
    missedWritesPerShard = Objects.requireNonNullElse(plan.missedWrites(), edgesPerShard / 10);
  }

  /** What one cluster measured; see {@link RepairReport}. */
  record Result(
      List<RepairReport.Trial> trials,
      long divergentShardCount,
      long finalRestartMs,
      long finalRestartEntries,
      long edgesPerShard,
      long missedWritesPerShard) {}

  Result runTrials(RepairMethod method) throws IOException, InterruptedException {
    selectMethod(method);
    session.loadDataSet();
    List<RepairReport.Trial> trials = new ArrayList<>();
    for (RepairScenario scenario : plan.scenarios()) {
      RepairReport.Trial trial = runTrial(scenario, method);
      session.reportProgress(
          "Open after %,d ms, all applied after %,d ms, full service after %,d ms; live p99 %.2fx"
              .formatted(
                  trial.restartMs(),
                  trial.catchUpMs(),
                  trial.fullServiceMs(),
                  trial.liveP99Ratio()));
      trials.add(trial);
    }
    long divergentShardCount = countDivergentShards();
    StatusResponse status = session.getAdminClient().getStatus();
    List<Integer> restartedIds =
        RepairScenario.NODE.selectNodes(session.listNodesOfFailingRack(), status);
    return new Result(
        trials,
        divergentShardCount,
        measureRestartMs(restartedIds),
        RepairScenario.listReplicas(status, restartedIds).stream()
            .mapToLong(replica -> replica.getAppliedIndex() - replica.getSnapshotIndex())
            .sum(),
        edgesPerShard,
        missedWritesPerShard);
  }

  private long measureRestartMs(List<Integer> nodeIds) throws IOException, InterruptedException {
    session.getControl().killNodes(nodeIds);
    long startNs = System.nanoTime();
    session.getControl().launchNodes(nodeIds);
    awaitFullReplication();
    return Duration.ofNanos(System.nanoTime() - startNs).toMillis();
  }

  private void awaitFullReplication() throws IOException, InterruptedException {
    awaitStatus(
        () -> Optional.of(session.getAdminClient().getStatus()),
        ClusterStatuses::isFullyReplicated);
  }

  private void selectMethod(RepairMethod method) throws IOException, InterruptedException {
    ClusterControl control = session.getControl();
    List<Integer> nodeIds =
        session.getAdminClient().getTopology().getNodes().stream().map(NodeInfo::getId).toList();
    nodeIds.forEach(nodeId -> control.updateSettings(nodeId, method.settings));
    control.killNodes(nodeIds);
    control.restartNodes(nodeIds);
    awaitFullReplication();
  }

  private RepairReport.Trial runTrial(RepairScenario scenario, RepairMethod method)
      throws IOException, InterruptedException {
    // Lets the checkpoints of the load or the previous trial run, so that all trials start alike.
    Thread.sleep(plan.idleTime());
    StatusResponse initialStatus = session.getAdminClient().getStatus();
    ClusterMap map = session.getAdminClient().getTopology().routing().getClusterMap();
    List<Integer> nodeIds = scenario.selectNodes(session.listNodesOfFailingRack(), initialStatus);
    session.reportProgress(
        "%s, %s: nodes %s miss %,d writes per shard"
            .formatted(method, scenario, nodeIds, missedWritesPerShard));
    session.getControl().killNodes(nodeIds);
    if (plan.hasColdCache()) {
      session.getControl().evictFiles(nodeIds);
    }
    missedWrites.write(missedWritesPerShard * shardCount);

    Schedule schedule = new Schedule(plan.rate(), plan.steadyTime().dividedBy(5), MAX_RUN_TIME);
    PaymentRun run = session.startRun(schedule);
    run.waitUntil(plan.steadyTime());
    session.getControl().launchNodes(nodeIds);
    CatchUpTimeline timeline = new CatchUpTimeline(nodeIds, map);
    awaitStatus(
        run::sampleStatus,
        status -> timeline.addStatus(status, schedule.getMeasuredTime().minus(plan.steadyTime())));
    int endSecond = (int) schedule.getMeasuredTime().toSeconds() + 1;
    run.waitUntil(Duration.ofSeconds(endSecond));
    run.stopLoad();
    PaymentRun.Result result = run.awaitResult();

    int restartSecond = (int) plan.steadyTime().toSeconds();
    Period before = Period.summarize(result, restartSecond * 2 / 3, restartSecond);
    Period during = Period.summarize(result, restartSecond, endSecond);

    double sentBytes = result.nodeCounters().getOrDefault("raftgraph.repair.sent.bytes", 0.0);
    double leaderBytes =
        result.nodeCounters().getOrDefault("raftgraph.repair.leader.sent.bytes", 0.0);
    long catchUpMs = timeline.getTimeMs(CatchUpTimeline.Stage.CURRENT);

    return new RepairReport.Trial(
        scenario,
        method,
        RepairScenario.listReplicas(initialStatus, nodeIds).size(),
        timeline.getTimeMs(CatchUpTimeline.Stage.ALL_OPEN),
        catchUpMs - timeline.getTimeMs(CatchUpTimeline.Stage.FIRST_OPEN),
        catchUpMs,
        timeline.getTimeMs(CatchUpTimeline.Stage.FULL_SERVICE),
        (long) sentBytes,
        (long) timeline.sumCounter("raftgraph.repair.snapshots"),
        sentBytes == 0 ? 1 : leaderBytes / sentBytes,
        Math.max(
            during.write().p99Ms() / before.write().p99Ms(),
            during.check().p99Ms() / before.check().p99Ms()),
        before,
        during,
        result.violations().getCount(),
        result.violations().getExamples());
  }

  private static StatusResponse awaitStatus(
      Supplier<Optional<StatusResponse>> sampler, Predicate<StatusResponse> condition)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + MAX_RUN_TIME.toNanos();
    while (System.nanoTime() < deadlineNs) {
      Optional<StatusResponse> status = sampler.get().filter(condition);
      if (status.isPresent()) {
        return status.get();
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IOException(
        "the replicas did not catch up within " + MAX_RUN_TIME.toSeconds() + " s");
  }

  private long countDivergentShards() {
    session.reportProgress("Comparing the digests of all replicas");
    return IntStream.range(0, shardCount)
        .parallel()
        .mapToObj(
            shard ->
                session
                    .getAdminClient()
                    .call(
                        MaintenanceServiceGrpc.getVerifyReplicasMethod(),
                        VerifyReplicasRequest.newBuilder().setShard(shard).build(),
                        VERIFY_TIMEOUT))
        .map(
            response ->
                response.getReplicasList().stream()
                    .map(ReplicaDigest::getDigest)
                    .collect(Collectors.toSet()))
        .filter(digests -> digests.size() != 1 || digests.contains(""))
        .count();
  }
}

package io.raftgraph.engine.recovery;

import io.raftgraph.engine.metadata.ControlPlane;
import io.raftgraph.engine.metadata.MetadataImage;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.SurveyRequest;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in making a plan. Runs on the control loop.
 *
 * <p>A <b>prepared</b> plan is stored, and suspends the node's replicas of its lost groups, so
 * their logs stay as surveyed. Its coordinator <b>starts</b> it once all members have prepared it.
 * A member starts it when it sees its id on a peer's messages. A later survey voids the plans that
 * have not started on their coordinators, so of two concurrent requests at most one succeeds.
 */
final class PlanStore {
  private static final Logger LOG = LoggerFactory.getLogger(PlanStore.class);

  /** Refuses a delayed call, which its operator may have abandoned. */
  private static final long MAX_SURVEY_AGE_NS = TimeUnit.SECONDS.toNanos(4);

  private static final long START_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final EngineLoop loop;
  private final ControlPlane controlPlane;
  private final List<PlanExecutor> executors;
  private List<RecoveryPlan> storedPlans;
  private long surveyId;
  private long surveyTimeNs;
  private boolean isStoring;

  /** Blocks. */
  PlanStore(EngineLoop loop, ControlPlane controlPlane, List<PlanExecutor> executors) {
    this.loop = loop;
    this.controlPlane = controlPlane;
    this.executors = executors;
    storedPlans = PlanFile.PREPARED.readPlans(loop.getNode().getPlatform().getFileSystem());
    executors.forEach(executor -> executor.loadStoredPlans(storedPlans));
    loop.getCalls().register(MessageType.SURVEY_NODE, this::onSurvey);
    loop.getCalls()
        .register(
            MessageType.PREPARE_PLAN,
            (caller, request) -> preparePlan(caller, readCurrentPlan(request)));
    loop.getCalls()
        .register(
            MessageType.START_PLAN,
            (caller, request) -> startPlan(readCurrentPlan(request), caller::reply));
  }

  /** Returns the stored successors of the plan that the node runs. */
  List<RecoveryPlan> listPreparedPlans() {
    return storedPlans.stream()
        .filter(plan -> plan.getPredecessorId() == loop.getTopology().getPlanId())
        .toList();
  }

  /** Starts the prepared plan with {@code planId}, if there is one, because a peer runs it. */
  void followPlan(long planId) {
    if (!isStoring) {
      listPreparedPlans().stream()
          .filter(plan -> plan.getId() == planId)
          .findAny()
          .ifPresent(plan -> startPlan(plan, () -> {}));
    }
  }

  private void onSurvey(Caller caller, WireReader body) {
    if (loop.getNode().isFenced()) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "node %d is fenced by an earlier admin force-leader; see its log"
              .formatted(loop.getNodeId()));
    }
    SurveyRequest request = body.readMessage(SurveyRequest.parser());
    surveyId = request.getSurveyId();
    surveyTimeNs = loop.getNowNs();
    controlPlane.pollCache(request.getMetadataNode(), request.getMetadataVersion());
    collectReports(caller, new ArrayList<>());
  }

  /** Visits the loops one after another, and then answers on this loop. */
  private void collectReports(Caller caller, List<PlanExecutor.LoopReport> reports) {
    if (reports.size() < executors.size()) {
      PlanExecutor executor = executors.get(reports.size());
      executor
          .getLoop()
          .execute(
              () -> {
                reports.add(executor.createReport());
                loop.execute(() -> collectReports(caller, reports));
              });
      return;
    }
    ClusterMap map = loop.getTopology().getClusterMap();
    int highestEpoch =
        Stream.of(
                reports.stream().map(PlanExecutor.LoopReport::highestEpoch),
                storedPlans.stream().map(RecoveryPlan::getEpoch),
                Stream.of(
                    RecoveryPlans.getPlan(map).getEpoch(),
                    HistoryEpochs.getEpoch(map.getVersion()),
                    MetadataImage.getEpoch(controlPlane.getOfferedVersion())))
            .flatMap(epochs -> epochs)
            .reduce(0, Math::max);
    new NodeReport(
            isStoring || reports.stream().anyMatch(PlanExecutor.LoopReport::isLoading),
            !listPreparedPlans().isEmpty(),
            highestEpoch,
            storedPlans.stream()
                .mapToLong(RecoveryPlan::getTimeMs)
                .reduce(RecoveryPlans.getPlan(map).getTimeMs(), Math::max),
            map.getVersion(),
            controlPlane.getStore(loop).getVersion(),
            controlPlane.getOfferedVersion(),
            reports.stream().flatMap(report -> report.replicas().stream()).toList())
        .encode(caller.reply());
  }

  private RecoveryPlan readCurrentPlan(WireReader request) {
    RecoveryPlan plan = request.readMessage(RecoveryPlan.parser());
    if (isStoring
        || plan.getId() != surveyId
        || plan.getPredecessorId() != loop.getTopology().getPlanId()
        || loop.getNowNs() - surveyTimeNs > MAX_SURVEY_AGE_NS) {
      throw new RaftGraphException(
          ErrorCode.UNAVAILABLE,
          "the survey of node %d was delayed, or another request has replaced it"
              .formatted(loop.getNodeId()));
    }
    return plan;
  }

  private void preparePlan(Caller caller, RecoveryPlan plan) {
    // An earlier prepared plan stays, because its coordinator may have started it.
    List<RecoveryPlan> plans =
        Stream.concat(
                storedPlans.stream()
                    .filter(
                        stored ->
                            stored.getId() == plan.getPredecessorId()
                                || stored.getPredecessorId() == plan.getPredecessorId()),
                Stream.of(plan))
            .toList();
    isStoring = true;
    loop.runInBackground(
        Platform.Pool.IO,
        Executors.callable(
            () -> PlanFile.PREPARED.writePlans(loop.getNode().getPlatform().getFileSystem(), plans),
            plan),
        _ -> {
          isStoring = false;
          storedPlans = plans;
          executors.forEach(
              executor -> executor.getLoop().execute(() -> executor.setStoredPlans(plans)));
          caller.reply();
        },
        failure -> {
          isStoring = false;
          caller.fail(
              ErrorCode.UNAVAILABLE,
              "node %d cannot store the plan: %s"
                  .formatted(loop.getNodeId(), failure.getMessage()));
        });
  }

  private void startPlan(RecoveryPlan plan, Runnable onStarted) {
    ClusterMap map = loop.getTopology().getClusterMap();
    isStoring = RecoveryPlans.getPlanId(map) != plan.getId();
    if (isStoring) {
      controlPlane.adoptPlans(
          Stream.concat(map.getRecoveryPlansList().stream(), Stream.of(plan)).toList());
      loop.schedule(START_POLL_INTERVAL_NS, () -> startPlan(plan, onStarted));
    } else {
      LOG.warn(
          "Started the plan of an admin force-leader. {}",
          Planner.describePlan(plan, map).replace('\n', ' '));
      onStarted.run();
    }
  }
}

package io.raftgraph.engine.recovery;

import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.SurveyRequest;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.protocol.v1.ForceLeaderResponse;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Runs one {@code ForceLeader} request: surveys the nodes until their reports are stable, has every
 * member store the plan, and then starts it on this node, from which the others learn of it.
 */
final class PlanCoordinator {
  /** A node that stays silent for this long is fenced. It also lets pending elections end. */
  private static final long MIN_SURVEY_NS = TimeUnit.SECONDS.toNanos(3);

  private static final long MAX_SURVEY_NS = TimeUnit.SECONDS.toNanos(8);
  private static final long ROUND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long ROUND_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(800);
  private static final long STORE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private final EngineLoop loop;
  private final MetadataStore metadata;
  private final ForceLeaderRequest request;
  private final RequestContext context;

  /** Identifies the survey, and then the plan. Never 0. */
  private final long id;

  private final long predecessorId;
  private final long startNs;
  private final Set<Integer> answeringNodes = new TreeSet<>();
  private int metadataNodeId;
  private long metadataVersion;

  PlanCoordinator(
      EngineLoop loop, MetadataStore metadata, ForceLeaderRequest request, RequestContext context) {
    this.loop = loop;
    this.metadata = metadata;
    this.request = request;
    this.context = context;
    id = RecoveryPlans.createPlanId(loop.getRandom().nextLong());
    predecessorId = loop.getTopology().getPlanId();
    startNs = loop.getNowNs();
  }

  void surveyNodes() {
    ClusterMap map = loop.getTopology().getClusterMap();
    SortedMap<Integer, NodeReport> reports = new TreeMap<>();
    callNodes(
        map.getNodesList().stream().map(NodeInfo::getId).toList(),
        MessageType.SURVEY_NODE,
        ROUND_TIMEOUT_NS,
        output ->
            output.writeMessage(
                SurveyRequest.newBuilder()
                    .setSurveyId(id)
                    .setMetadataNode(metadataNodeId)
                    .setMetadataVersion(metadataVersion)
                    .build()),
        (nodeId, reply) -> reports.put(nodeId, NodeReport.decode(reply)),
        errors -> {
          try {
            evaluateSurvey(map, reports, errors);
          } catch (RaftGraphException e) {
            context.fail(e.getDetail());
          }
        });
  }

  private void evaluateSurvey(
      ClusterMap map, SortedMap<Integer, NodeReport> reports, Collection<ErrorDetail> errors) {
    for (ErrorDetail error : errors) {
      if (error.getCode() == ErrorCode.CONDITION_FAILED) {
        throw new RaftGraphException(error);
      }
    }
    if (context.isCancelled() || loop.getTopology().getPlanId() != predecessorId) {
      throw new RaftGraphException(
          ErrorCode.UNAVAILABLE,
          "the request was cancelled, or another plan has started; repeat it");
    }
    reports.forEach(
        (nodeId, report) -> {
          answeringNodes.add(nodeId);
          if (report.offeredVersion() > metadataVersion) {
            metadataVersion = report.offeredVersion();
            metadataNodeId = nodeId;
          }
        });
    Planner planner = new Planner(map, reports);
    Optional<String> transientState =
        reports.keySet().equals(answeringNodes) && reports.containsKey(loop.getNodeId())
            ? planner.findTransientState()
            : Optional.of(
                "only the nodes %s have answered the last survey".formatted(reports.keySet()));
    long elapsedNs = loop.getNowNs() - startNs;
    if (elapsedNs < (transientState.isEmpty() ? MIN_SURVEY_NS : MAX_SURVEY_NS)) {
      loop.schedule(ROUND_INTERVAL_NS, this::surveyNodes);
    } else if (transientState.isPresent() || loop.hasRecentStall()) {
      throw new RaftGraphException(
          ErrorCode.UNAVAILABLE,
          transientState.orElse("this node has stalled")
              + "; nothing was changed, so repeat the request");
    } else if (planner.isPlanNeeded()) {
      preparePlan(
          checkPlan(
              planner.createPlan(
                  id,
                  loop.getWallTimeMs(),
                  context.getPrincipal(),
                  metadata.getCredentialWitnesses())));
    } else {
      sendResponse(
          checkPlan(RecoveryPlans.getPlan(map)), "No group needs a new plan. The last one was:\n");
    }
  }

  private RecoveryPlan checkPlan(RecoveryPlan plan) {
    if (plan.getId() == 0
        || (request.hasShard() && RecoveryPlans.findGroup(plan, request.getShard()).isEmpty())) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          request.hasShard()
              ? "shard %d has not lost its majority".formatted(request.getShard())
              : "no group has lost its majority");
    }
    if (request.getNode() != Topology.NO_NODE && !answeringNodes.contains(request.getNode())) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED, "node %d has not answered".formatted(request.getNode()));
    }
    return plan;
  }

  private void preparePlan(RecoveryPlan plan) {
    if (!request.getAcceptDataLoss()) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "accept_data_loss must be true, because this plan can lose saved writes:\n"
              + Planner.describePlan(plan, loop.getTopology().getClusterMap()));
    }
    runPhase(
        plan.getMembersList(),
        MessageType.PREPARE_PLAN,
        plan,
        () ->
            runPhase(
                List.of(loop.getNodeId()),
                MessageType.START_PLAN,
                plan,
                () -> sendResponse(plan, "")));
  }

  private void runPhase(
      List<Integer> nodeIds, MessageType type, RecoveryPlan plan, Runnable onStored) {
    callNodes(
        nodeIds,
        type,
        STORE_TIMEOUT_NS,
        output -> output.writeMessage(plan),
        (_, _) -> {},
        errors -> {
          if (errors.isEmpty()) {
            onStored.run();
          } else {
            context.fail(
                ErrorCode.OUTCOME_UNKNOWN,
                "the plan was interrupted; repeat the request. The cause: "
                    + errors.getFirst().getMessage());
          }
        });
  }

  private void sendResponse(RecoveryPlan plan, String heading) {
    context.respond(
        ForceLeaderResponse.newBuilder()
            .setPlan(plan)
            .setDescription(
                heading + Planner.describePlan(plan, loop.getTopology().getClusterMap()))
            .build());
  }

  /**
   * Calls the control loop of each node, and passes the errors to {@code onEnded} when all have
   * ended.
   */
  private void callNodes(
      List<Integer> nodeIds,
      MessageType type,
      long timeoutNs,
      Consumer<WireWriter> writeRequest,
      BiConsumer<Integer, WireReader> onReply,
      Consumer<List<ErrorDetail>> onEnded) {
    List<ErrorDetail> errors = new ArrayList<>();
    Set<Integer> pendingNodes = new HashSet<>(nodeIds);
    for (int nodeId : nodeIds) {
      Runnable endCall =
          () -> {
            pendingNodes.remove(nodeId);
            if (pendingNodes.isEmpty()) {
              onEnded.accept(errors);
            }
          };
      loop.getCalls()
          .callNode(
              nodeId,
              loop.getTopology().getMetadataShard(),
              type,
              loop.getNowNs() + timeoutNs,
              ShardCall.of(
                  writeRequest,
                  reply -> {
                    onReply.accept(nodeId, reply);
                    endCall.run();
                  },
                  error -> {
                    errors.add(error);
                    endCall.run();
                  }));
    }
  }
}

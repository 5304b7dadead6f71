package io.raftgraph.engine.recovery;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Messenger;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.PlanNotice;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.RecoveryPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles the peers that run another plan, whose messages the {@link Messenger} drops. Runs on the
 * control loop.
 *
 * <p>A node that learns of a plan without it discards nothing. It stops serving until its process
 * ends, unless it belongs to a connected majority of the nodes, or the plan is independent of its
 * own, this is not the node that has just returned, and the other side has not decided to go on. If
 * neither has just returned, the earlier plan stops. A decision to go on serving outlasts a
 * restart. The members of a plan stop if the majority that they gave up has never stopped serving.
 */
final class Fence implements Topology.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Fence.class);
  private static final long NOTICE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long CONTACT_LIFETIME_NS = TimeUnit.SECONDS.toNanos(3);

  /**
   * Nodes that return together hear of a plan within this time, before they count as a majority.
   */
  private static final long MIN_MAJORITY_AGE_NS = TimeUnit.SECONDS.toNanos(3);

  /** A suspension of this length ends the age of a majority, as a pause does. */
  private static final long MIN_SUSPENSION_NS = TimeUnit.SECONDS.toNanos(2);

  /** For this long after a node has started a plan, its other loops may still answer probes. */
  private static final long PLAN_SWITCH_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A process that is older than this has not just returned. */
  private static final long RETURN_PERIOD_NS = TimeUnit.SECONDS.toNanos(30);

  /**
   * Exceeds the delay of a notice, which makes its sender look younger. Otherwise two nodes that
   * start together could each take itself for the older one.
   */
  private static final long SAME_START_NS = TimeUnit.SECONDS.toNanos(2);

  private static final String CUT_OFF_REMEDY =
      "If that command was a mistake, stop this node, delete its data directory, and start it again. Otherwise stop the other nodes, and restart this node with its data.";

  private final EngineLoop loop;

  private final PlanStore store;
  private final Runnable onFenceChanged;
  private final long startNs;
  private List<RecoveryPlan> ignoredPlans;
  private boolean isStoring;

  /** By peer: when a batch with another plan last caused a notice. */
  private final SortedMap<Integer, Long> contactTimesNs = new TreeMap<>();

  /** The plans for which {@link #checkMajority} waits for replies. */
  private final Set<Long> checkedPlanIds = new HashSet<>();

  private long announcedPlanId;
  private long planStartNs;

  /** Whether {@link #planStartNs} is the start of the plan, and not merely of this process. */
  private boolean hasStartedPlan;

  private boolean hasMetCutOffMajority;

  /** When a notice last showed that this machine had just been suspended with all its clocks. */
  private long resumeTimeNs;

  /** Blocks. */
  Fence(EngineLoop loop, PlanStore store, Runnable onFenceChanged) {
    this.loop = loop;
    this.store = store;
    this.onFenceChanged = onFenceChanged;
    startNs = loop.getNode().getPlatform().getMonotonicTimeNs();
    planStartNs = startNs;
    ignoredPlans = PlanFile.IGNORED.readPlans(loop.getNode().getPlatform().getFileSystem());
    announcedPlanId = loop.getTopology().getPlanId();
  }

  void install() {
    for (EngineLoop receiver : loop.getNode().getLoops()) {
      receiver
          .getMessenger()
          .setOtherPlanListener(
              (peerId, planId) -> loop.execute(() -> onOtherPlan(peerId, planId)));
    }
    loop.getMessenger()
        .register(
            MessageType.PLAN_NOTICE,
            (peerId, _, _, body) -> onNotice(peerId, body.readMessage(PlanNotice.parser())));
    loop.getTopology().addListener(this);
    loop.getNode().addProblemSource(this::listProblems);
  }

  @Override
  public void onMapChanged() {
    if (announcedPlanId != loop.getTopology().getPlanId()) {
      announcedPlanId = loop.getTopology().getPlanId();
      planStartNs = loop.getNowNs();
      hasStartedPlan = true;
      hasMetCutOffMajority = false;
      // The notice that fenced this node may be older than the plan that it has now started.
      setFenced(false);
      // In this cycle, a batch may already have the previous plan's id.
      loop.runNextCycle(
          () ->
              loop.getTopology()
                  .getClusterMap()
                  .getNodesList()
                  .forEach(node -> sendNotice(node.getId())));
    }
  }

  private void onOtherPlan(int peerId, long planId) {
    store.followPlan(planId);
    Long lastTimeNs = contactTimesNs.get(peerId);
    if (planId != loop.getTopology().getPlanId()
        && (lastTimeNs == null || loop.getNowNs() - lastTimeNs >= NOTICE_INTERVAL_NS)) {
      contactTimesNs.put(peerId, loop.getNowNs());
      sendNotice(peerId);
    }
  }

  /** A fenced node sends none, because its plan is given up. */
  private void sendNotice(int peerId) {
    if (!loop.getNode().isFenced()) {
      ClusterMap map = loop.getTopology().getClusterMap();
      loop.getMessenger()
          .sendToShard(peerId, loop.getTopology().getMetadataShard(), MessageType.PLAN_NOTICE)
          .writeMessage(
              PlanNotice.newBuilder()
                  .setPlan(RecoveryPlans.getPlan(map))
                  .setRunningNs(loop.getNowNs() - planStartNs)
                  .setMajority(isMajorityWith(listStablePeers(List.of())))
                  // The time before the last contact proves nothing: a suspension may have
                  // followed.
                  .setMajorityAgeNs(Math.min(computeMajorityAgeNs(), getContactAgeNs(peerId)))
                  .addAllIgnoredPlanIds(ignoredPlans.stream().map(RecoveryPlan::getId).toList())
                  .addAllPlanIds(RecoveryPlans.listPlanIds(map))
                  .build());
    }
  }

  private void onNotice(int peerId, PlanNotice notice) {
    RecoveryPlan plan = notice.getPlan();
    // The peer answers no probe while it runs another plan, so this node's clock has stood still.
    if (isRival(plan)
        && getContactAgeNs(peerId)
            < Math.min(notice.getRunningNs() - PLAN_SWITCH_NS, MIN_MAJORITY_AGE_NS)) {
      resumeTimeNs = loop.getNowNs();
    }
    // Both sides may have decided to go on, each on a late notice or after a long partition.
    boolean isOwnPlanIgnored =
        notice.getIgnoredPlanIdsList().contains(loop.getTopology().getPlanId());
    if (isOwnPlanIgnored && showsMajorityWasNeverLost(notice)) {
      LOG.error(
          "This node serves nothing, because the nodes that its admin force-leader gave up were only cut off. {}",
          CUT_OFF_REMEDY);
      hasMetCutOffMajority = true;
      setFenced(true);
    }
    if (!isRival(plan)
        || checkedPlanIds.contains(plan.getId())
        || (ignoredPlans.contains(plan) && !isOwnPlanIgnored)) {
      return;
    }
    if (notice.getPlanIdsList().contains(loop.getTopology().getPlanId())) {
      // The members of a successor may still count as connected, but are leaving this node's plan.
      checkMajority(plan, plan.getMembersList(), loop.getNowNs());
    } else if (notice.getMajority()
        || isOwnPlanIgnored
        || hasJustReturned(notice)
        || isLaterPlanOfARunningNode(notice)) {
      checkMajority(plan, List.of(), loop.getNowNs());
    } else {
      ignorePlan(plan);
    }
  }

  /**
   * Returns whether the sender has served with a majority ever since this process started its plan.
   * Clients follow the plan as soon as they see it, so it would draw them away from that majority.
   */
  private boolean showsMajorityWasNeverLost(PlanNotice notice) {
    return hasStartedPlan
        && !loop.getNode().isFenced()
        && notice.getPlan().getId()
            == RecoveryPlans.getPlan(loop.getTopology().getClusterMap()).getPredecessorId()
        && notice.getMajorityAgeNs() > loop.getNowNs() - planStartNs
        && !isMajorityWith(listStablePeers(List.of()));
  }

  /** Returns whether this node serves, and neither has run {@code plan} nor is about to. */
  private boolean isRival(RecoveryPlan plan) {
    return !loop.getNode().isFenced()
        && !RecoveryPlans.listPlanIds(loop.getTopology().getClusterMap()).contains(plan.getId())
        && !store.listPreparedPlans().contains(plan);
  }

  private boolean hasJustReturned(PlanNotice notice) {
    return loop.getNowNs() - startNs
        < Math.min(notice.getRunningNs() + SAME_START_NS, RETURN_PERIOD_NS);
  }

  /**
   * Returns whether the sender has not just returned, and runs the operator's later decision. Both
   * sides compare the same two times, so a wrong clock can only change which one stops.
   */
  private boolean isLaterPlanOfARunningNode(PlanNotice notice) {
    return notice.getRunningNs() >= RETURN_PERIOD_NS
        && notice.getPlan().getTimeMs()
            > RecoveryPlans.getPlan(loop.getTopology().getClusterMap()).getTimeMs();
  }

  /**
   * Stops this node unless it belongs to a majority, which must answer probes from after {@code
   * noticeTimeNs}: a machine that was suspended with its clocks still takes all peers for up.
   */
  private void checkMajority(RecoveryPlan plan, List<Integer> excludedNodes, long noticeTimeNs) {
    checkedPlanIds.remove(plan.getId());
    if (!isRival(plan)) {
      return;
    }
    PeerHealth health = loop.getNode().getPeerHealth();
    List<Integer> peers = listStablePeers(excludedNodes);
    if (!isMajorityWith(peers)) {
      LOG.error(
          "An admin force-leader has continued the cluster with the nodes {}. This node serves nothing. Restart it with an empty data directory or, if that command was a mistake, with its data after those nodes have stopped",
          plan.getMembersList());
      setFenced(true);
    } else if (isMajorityWith(
        peers.stream().filter(peerId -> health.hasAnsweredAfter(peerId, noticeTimeNs)).toList())) {
      ignorePlan(plan);
    } else {
      peers.forEach(health::recordTraffic);
      checkedPlanIds.add(plan.getId());
      loop.schedule(CHECK_INTERVAL_NS, () -> checkMajority(plan, excludedNodes, noticeTimeNs));
    }
  }

  /** Returns the peers that run this node's plan, and have been connected for long enough. */
  private List<Integer> listStablePeers(List<Integer> excludedNodes) {
    return loop.getTopology().getClusterMap().getNodesList().stream()
        .map(NodeInfo::getId)
        .filter(nodeId -> !excludedNodes.contains(nodeId))
        .filter(nodeId -> getUpDurationNs(nodeId) >= MIN_MAJORITY_AGE_NS)
        .toList();
  }

  private long getUpDurationNs(int peerId) {
    return Math.min(
        loop.getNode().getPeerHealth().getUpDurationNs(peerId),
        loop.getNowNs()
            - Math.max(resumeTimeNs, loop.getSuspensions().getResumeTimeNs(MIN_SUSPENSION_NS)));
  }

  private long getContactAgeNs(int peerId) {
    return loop.getNode().getPeerHealth().getAnsweredProbeAgeNs(peerId, loop.getNowNs());
  }

  private long computeMajorityAgeNs() {
    List<Integer> peers =
        listStablePeers(List.of()).stream()
            .sorted(Comparator.comparingLong(this::getUpDurationNs).reversed())
            .toList();
    return IntStream.range(0, peers.size())
        .filter(index -> isMajorityWith(peers.subList(0, index + 1)))
        .mapToLong(index -> getUpDurationNs(peers.get(index)))
        .findFirst()
        .orElse(0);
  }

  private boolean isMajorityWith(List<Integer> peers) {
    List<NodeInfo> nodes = loop.getTopology().getClusterMap().getNodesList();
    long ownCount = nodes.stream().filter(node -> node.getId() == loop.getNodeId()).count();
    return 2 * (ownCount + peers.size()) > nodes.size();
  }

  private void setFenced(boolean isFenced) {
    loop.getNode().setFenced(isFenced);
    onFenceChanged.run();
  }

  private void ignorePlan(RecoveryPlan plan) {
    if (isStoring || ignoredPlans.contains(plan)) {
      return;
    }
    List<RecoveryPlan> plans = Stream.concat(ignoredPlans.stream(), Stream.of(plan)).toList();
    isStoring = true;
    loop.runInBackground(
        Platform.Pool.IO,
        Executors.callable(
            () -> PlanFile.IGNORED.writePlans(loop.getNode().getPlatform().getFileSystem(), plans),
            plan),
        _ -> {
          isStoring = false;
          ignoredPlans = plans;
        },
        // The next notice repeats the attempt.
        _ -> isStoring = false);
  }

  private List<Problem> listProblems() {
    List<Problem> problems = new ArrayList<>();
    contactTimesNs.values().removeIf(timeNs -> loop.getNowNs() - timeNs > CONTACT_LIFETIME_NS);
    List<Integer> peers =
        contactTimesNs.keySet().stream()
            .filter(
                peerId -> loop.getNode().getPeerHealth().getState(peerId) == PeerHealth.State.DOWN)
            .toList();
    if (hasMetCutOffMajority) {
      problems.add(
          createProblem(
              "Node %d is fenced: the nodes that its `admin force-leader` gave up were only cut off, and still serve."
                  .formatted(loop.getNodeId()),
              CUT_OFF_REMEDY));
    } else if (loop.getNode().isFenced()) {
      problems.add(
          createProblem(
              "Node %d is fenced: `admin force-leader` has continued the cluster without it."
                  .formatted(loop.getNodeId()),
              "Stop it, delete its data directory, and start it again. If that command was a mistake, instead stop the nodes of its plan, and restart this node with its data."));
    } else if (!peers.isEmpty()) {
      problems.add(
          createProblem(
              "Node %d refuses the nodes %s, because `admin force-leader` has separated them from it."
                  .formatted(loop.getNodeId(), peers),
              "Stop the side whose data you give up, delete its data directories, and start it again."));
    }
    if (!store.listPreparedPlans().isEmpty()) {
      problems.add(
          createProblem(
              "Node %d has stopped replicas for an `admin force-leader` that has not finished."
                  .formatted(loop.getNodeId()),
              "If the command has ended, repeat it."));
    }
    return problems;
  }

  private static Problem createProblem(String description, String remedy) {
    return Problem.newBuilder()
        .setSeverity(Problem.Severity.CRITICAL)
        .setDescription(description)
        .setRemedy(remedy)
        .build();
  }
}

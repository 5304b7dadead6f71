package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.RaftNode;
import io.raftgraph.raft.Role;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Moves leadership away from a node that is slow, silent or stopping, and back to the healthy
 * replica that the cluster map prefers.
 *
 * <p>A slow leader transfers its shards. If it is too slow for that, its followers elect another.
 * For the way back, the receiving replica asks, because only it knows whether it is ready. A loop
 * asks for one shard at a time, so its load rises only while its latency stays normal.
 */
public final class LeaderBalancer {
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long REQUEST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The checks for which followers wait for a slow leader's own transfer. */
  private static final int TRANSFER_CHECKS = 4;

  /** A failed transfer or challenge delays writes, so this many checks pass before the next. */
  private static final int MIN_RETRY_CHECKS = 12;

  private static final int MAX_RETRY_CHECKS = 600;
  private static final long MAX_REQUESTER_LAG_MS = 500;
  private static final long HANDOVER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  /** The attempts to replace a shard's leader, for as long as that is not healthy. */
  private static final class Eviction {
    int checkCount;
    int nextAttemptCheck;
    int retryChecks = MIN_RETRY_CHECKS;
  }

  private final EngineLoop loop;
  private final Replicas replicas;
  private final PeerHealth health;
  private final Int2ObjectHashMap<Eviction> evictionsByShard = new Int2ObjectHashMap<>();
  private final LeadershipRamp ramp;

  /** The shards that an operator has transferred to this node, until it leads them. */
  private final BitSet expeditedShards = new BitSet();

  private LeaderBalancer(EngineLoop loop, Replicas replicas, LeadershipRamp ramp) {
    this.loop = loop;
    this.replicas = replicas;
    this.ramp = ramp;
    this.health = loop.getNode().getPeerHealth();
  }

  static LeaderBalancer install(EngineLoop loop, Replicas replicas, LeadershipRamp ramp) {
    LeaderBalancer balancer = new LeaderBalancer(loop, replicas, ramp);
    loop.scheduleRepeating(
        CHECK_INTERVAL_NS, () -> replicas.getAll().forEach(balancer::checkLeader));
    loop.scheduleRepeating(REQUEST_INTERVAL_NS, balancer::requestLeadership);
    loop.getMessenger()
        .register(
            MessageType.LEADERSHIP_REQUEST,
            (requester, _, shard, body) -> balancer.onRequest(requester, shard, body));
    loop.getMessenger()
        .register(
            MessageType.OPERATOR_TRANSFER, (_, _, shard, _) -> balancer.expeditedShards.set(shard));
    return balancer;
  }

  /**
   * Makes {@code nodeId}, the preferred leader of {@code shard}, ask for it regardless of its
   * warm-up and load.
   */
  public static void expediteTransfer(EngineLoop loop, int shard, int nodeId) {
    loop.getMessenger().sendToShard(nodeId, shard, MessageType.OPERATOR_TRANSFER);
  }

  /**
   * Transfers this loop's leaderships, and runs {@code onDone} when none is left that can be
   * transferred.
   */
  void handOver(Runnable onDone) {
    continueHandover(loop.getNowNs() + HANDOVER_TIMEOUT_NS, onDone);
  }

  private void continueHandover(long deadlineNs, Runnable onDone) {
    boolean isTransferring = false;
    for (Replica replica : replicas.getAll()) {
      isTransferring |= transferLeadership(replica, Configuration.NO_NODE);
    }
    if (isTransferring && loop.getNowNs() < deadlineNs) {
      loop.schedule(CHECK_INTERVAL_NS, () -> continueHandover(deadlineNs, onDone));
    } else {
      onDone.run();
    }
  }

  private void checkLeader(Replica replica) {
    int leaderId = replica.getRaft().leaderId();
    if (leaderId == Configuration.NO_NODE) {
      return;
    }
    PeerHealth.State leaderState = health.getState(leaderId);
    if (leaderState == PeerHealth.State.HEALTHY
        || (leaderState == PeerHealth.State.SLOW && !hasQuorumWithoutLeader(replica))) {
      evictionsByShard.remove(replica.getShard());
      return;
    }
    loop.markActive();
    Eviction eviction = evictionsByShard.computeIfAbsent(replica.getShard(), _ -> new Eviction());
    if (++eviction.checkCount < eviction.nextAttemptCheck) {
      return;
    }
    boolean isChallengeDue =
        leaderState == PeerHealth.State.DOWN || eviction.checkCount > TRANSFER_CHECKS;
    if (leaderId == loop.getNodeId()
        ? transferToHealthyNode(replica)
        : isChallengeDue && challengeLeader(replica)) {
      loop.getMeterRegistry().counter("raftgraph.leader.evictions").increment();
      eviction.nextAttemptCheck = eviction.checkCount + eviction.retryChecks;
      eviction.retryChecks = Math.min(4 * eviction.retryChecks, MAX_RETRY_CHECKS);
    }
  }

  private boolean transferToHealthyNode(Replica replica) {
    for (int nodeId : loop.getTopology().getPlacement(replica.getShard()).getNodesList()) {
      if (health.canTakeLoad(nodeId) && transferLeadership(replica, nodeId)) {
        return true;
      }
    }
    return false;
  }

  private boolean challengeLeader(Replica replica) {
    return canLead(replica)
        && hasQuorumWithoutLeader(replica)
        && replica.getRaft().challengeLeader();
  }

  /**
   * Without such a quorum, no election can replace the leader, and each commit would still wait for
   * it after a transfer, which would only add its load to a node that has that of a failed one.
   */
  private boolean hasQuorumWithoutLeader(Replica replica) {
    RaftNode raft = replica.getRaft();
    long otherVoterCount =
        raft.configuration().voters().stream()
            .filter(
                nodeId ->
                    nodeId != raft.leaderId() && health.getState(nodeId) != PeerHealth.State.DOWN)
            .count();
    return otherVoterCount >= raft.configuration().quorumSize();
  }

  private void requestLeadership() {
    ramp.addLatency(loop.getIndex(), replicas.getLeaderCommitLatency().takeMeanNs());
    requestExpeditedShards();
    if (replicas.isCatchingUp() || !health.canTakeLoad(loop.getNodeId())) {
      return;
    }
    List<Replica> candidates = replicas.getAll().stream().filter(this::shouldLead).toList();
    if (candidates.isEmpty()) {
      return;
    }
    Replica replica = candidates.get(loop.getRandom().nextInt(candidates.size()));
    int leaderId = replica.getRaft().leaderId();
    boolean usesRamp =
        (loop.getNode().getPlatform().isWarmingUp() || !ramp.hasEndedFirstStep(loop.getNowNs()))
            && !health.isCold(leaderId);
    if (!usesRamp || ramp.tryAcquireShard(loop.getNowNs(), countLedShards())) {
      sendRequest(replica, false, usesRamp ? ramp.getLatencyNs() : 0);
    }
  }

  private long countLedShards() {
    Topology topology = loop.getTopology();
    return IntStream.range(0, topology.getShardCount())
        .filter(shard -> topology.getLeader(shard) == loop.getNodeId())
        .count();
  }

  private void requestExpeditedShards() {
    for (Replica replica : replicas.getAll()) {
      if (replica.isLeader()) {
        expeditedShards.clear(replica.getShard());
      } else if (expeditedShards.get(replica.getShard()) && shouldLead(replica)) {
        sendRequest(replica, true, 0);
      }
    }
  }

  private void sendRequest(Replica replica, boolean isExpedited, long latencyNs) {
    loop.getMessenger()
        .sendToShard(
            replica.getRaft().leaderId(), replica.getShard(), MessageType.LEADERSHIP_REQUEST)
        .writeBoolean(isExpedited)
        .writeVarint(latencyNs);
  }

  private void onRequest(int requester, int shard, WireReader request) {
    boolean isExpedited = request.readBoolean();
    // A slow node would lose the shard again at once.
    boolean isEligible =
        isExpedited
            ? health.getState(requester) == PeerHealth.State.HEALTHY
            : health.canTakeLoad(requester) && ramp.acceptsLatency(request.readVarint());
    Replica replica = replicas.get(shard);
    if (replica != null
        && replica.isLeader()
        && isEligible
        && isPreferred(shard, requester, loop.getNodeId())) {
      transferLeadership(replica, requester);
    }
  }

  private boolean canLead(Replica replica) {
    return !loop.getNode().isStopping()
        && replica.getRaft().role() == Role.FOLLOWER
        && !replica.getRaft().hasSlowDisk();
  }

  private boolean shouldLead(Replica replica) {
    int leaderId = replica.getRaft().leaderId();
    return canLead(replica)
        && replicas.allowsLeadershipRequest()
        && leaderId != Configuration.NO_NODE
        && replica.isCaughtUp(MAX_REQUESTER_LAG_MS)
        && isPreferred(replica.getShard(), loop.getNodeId(), leaderId)
        // Only a follower can leave the lookups of an unfinished index to another replica.
        && replica.getState().getGraph().getPropertyIndexes().isComplete();
  }

  private boolean isPreferred(int shard, int candidate, int leader) {

    return candidate != loop.getTopology().getPlacement(shard).getLeavingNode()
        && loop.getTopology().comparePreference(shard, candidate, leader) < 0;
  }

  private static boolean transferLeadership(Replica replica, int targetNode) {
    replica.proposeOpenEntry();
    return replica.getRaft().transferLeadership(targetNode);
  }
}

package io.raftgraph.engine.retention;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.PinnedCheckpoints;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.RetainedFiles;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.SuspensionConsent;
import io.raftgraph.engine.wire.proto.SuspensionRequest;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.raft.RaftNode;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends the replicas of one loop while their node is short of disk or memory, so that their
 * shards accept puts.
 *
 * <p>To Raft, a suspended replica is one whose messages are lost, so no saved write depends on this
 * class. Availability does: a suspension is a lease, which a leader renews only while it commits
 * without that replica. Nothing is stored, so a restart ends it too. See journal/suspension.md.
 */
final class ReplicaSuspender implements ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSuspender.class);
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long CALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(750);
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long LEASE_DURATION_NS = 2 * CALL_TIMEOUT_NS;

  /**
   * A replica whose lease has ended votes at once, but is reported as suspended for this long. So a
   * stall or a false suspicion on the full node refuses no put, and restarts no dead-node timeout.
   */
  private static final long GRACE_PERIOD_NS = TimeUnit.SECONDS.toNanos(1);

  /** A transfer that fails pauses the shard's writes for an election timeout. */
  private static final long TRANSFER_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  private static final class Lease {
    final Replica replica;
    boolean isRequestPending;
    long expiryNs;
    long graceEndNs;
    long nextTransferNs = Long.MIN_VALUE;

    Lease(Replica replica) {
      this.replica = replica;
    }
  }

  private final EngineLoop loop;
  private final ClusterCapacity capacity;
  private final Suspensions suspensions;
  private final Map<Integer, Lease> leasesByShard = new TreeMap<>();

  private ReplicaSuspender(EngineLoop loop, ClusterCapacity capacity, Suspensions suspensions) {
    this.loop = loop;
    this.capacity = capacity;
    this.suspensions = suspensions;
  }

  static void install(
      EngineLoop loop, Replicas replicas, ClusterCapacity capacity, Suspensions suspensions) {
    ReplicaSuspender suspender = new ReplicaSuspender(loop, capacity, suspensions);
    replicas.addListener(suspender);
    replicas.setLeadershipGuard(() -> !capacity.isLocalNodeFull());
    replicas.registerCallHandler(
        MessageType.REQUEST_SUSPENSION,
        (replica, caller, request) ->
            suspender.answerRequest(
                replica, caller, request.readMessage(SuspensionRequest.parser())));
    loop.scheduleRepeating(
        CHECK_INTERVAL_NS, () -> replicas.getAll().forEach(suspender::checkReplica));
  }

  /** The metadata group refuses no write for lack of space, and its node needs the cluster map. */
  @Override
  public void onOpened(Replica replica) {
    if (!replica.isMetadataGroup()) {
      leasesByShard.put(replica.getShard(), new Lease(replica));
      suspensions.markOpen(replica.getShard());
    }
  }

  @Override
  public void onClosed(Replica replica) {
    leasesByShard.remove(replica.getShard());
    suspensions.markClosed(replica.getShard());
  }

  private void checkReplica(Replica replica) {
    Lease lease = leasesByShard.get(replica.getShard());
    if (lease == null || replica.isClosed()) {
      return;
    }
    RaftNode raft = replica.getRaft();
    if (raft.isSuspendedForCapacity()
        && (loop.getNowNs() >= lease.expiryNs || !reachesOtherQuorum(replica))) {
      lease.graceEndNs = loop.getNowNs() + GRACE_PERIOD_NS;
      resumeReplica(replica, "the other voters may need it for a majority");
    }
    if (!raft.isSuspendedForCapacity() && loop.getNowNs() >= lease.graceEndNs) {
      suspensions.removeSuspension(replica.getShard());
    }
    if (suspensions.contains(replica.getShard()) || capacity.isLocalNodeFull()) {
      loop.markActive();
      if (raft.isLeader()) {
        transferLeadership(lease);
      } else if (!lease.isRequestPending && reachesOtherQuorum(replica)) {
        requestConsent(lease);
      }
    }
  }

  /** Uses the cluster map, because a suspended replica misses changes of the configuration. */
  private boolean reachesOtherQuorum(Replica replica) {
    PeerHealth health = loop.getNode().getPeerHealth();
    int shard = replica.getShard();
    long reachableCount =
        loop.getTopology().getReplicaNodes(shard).stream()
            .filter(id -> id != loop.getNodeId() && health.getState(id) != PeerHealth.State.DOWN)
            .count();
    return reachableCount > loop.getTopology().getPlacement(shard).getNodesCount() / 2;
  }

  private void transferLeadership(Lease lease) {
    Replica leader = lease.replica;
    RaftNode raft = leader.getRaft();
    IntPredicate isEligible = selectRemainingVoters(leader.getShard(), loop.getNodeId(), true);
    if (loop.getNowNs() < lease.nextTransferNs || !raft.hasAvailableQuorum(isEligible, 0)) {
      return;
    }
    leader.proposeOpenEntry();
    for (int nodeId : loop.getTopology().getPlacement(leader.getShard()).getNodesList()) {
      if (isEligible.test(nodeId) && raft.transferLeadership(nodeId)) {
        lease.nextTransferNs = loop.getNowNs() + TRANSFER_INTERVAL_NS;
        return;
      }
    }
  }

  /**
   * Selects the voters that can continue {@code shard} without {@code suspendedNode}. A new
   * suspension needs headroom, so that a cluster whose nodes fill together keeps all its copies. An
   * existing one lasts until the others cannot store deletes: its replica has no room either.
   */
  private IntPredicate selectRemainingVoters(int shard, int suspendedNode, boolean isNew) {
    return nodeId ->
        nodeId != suspendedNode
            && !capacity.isSuspended(nodeId, shard)
            && (isNew ? capacity.hasHeadroom(nodeId) : !capacity.isDiskExhausted(nodeId));
  }

  private void requestConsent(Lease lease) {
    long requestTimeNs = loop.getNowNs();
    SuspensionRequest request =
        SuspensionRequest.newBuilder()
            .setIsNew(!suspensions.contains(lease.replica.getShard()))
            .build();
    lease.isRequestPending = true;
    loop.getCalls()
        .callLeader(
            lease.replica.getShard(),
            MessageType.REQUEST_SUSPENSION,
            requestTimeNs + CALL_TIMEOUT_NS,
            ShardCall.of(
                writer -> writer.writeMessage(request),
                reply -> {
                  lease.isRequestPending = false;
                  lease.expiryNs = requestTimeNs + LEASE_DURATION_NS;
                  applyConsent(lease.replica, reply.readMessage(SuspensionConsent.parser()));
                },
                _ -> lease.isRequestPending = false));
  }

  /**
   * Consents once the remaining voters hold the entry at {@code index}. One with a stalled disk
   * still answers heartbeats, and a commit may have counted the requester.
   */
  private void awaitRemainingVoters(
      Replica replica, Caller caller, IntPredicate isEligible, long index, long deadlineNs) {
    if (!replica.isLeader()) {
      caller.redirect();
    } else if (replica.getRaft().hasAvailableQuorum(isEligible, index)) {
      caller.reply().writeMessage(createConsent(replica));
    } else if (loop.getNowNs() < deadlineNs
        && replica.getRaft().hasAvailableQuorum(isEligible, 0)) {
      loop.schedule(
          POLL_INTERVAL_NS,
          () -> awaitRemainingVoters(replica, caller, isEligible, index, deadlineNs));
    } else {
      caller.fail(
          ErrorCode.STORAGE_FULL,
          "shard %d needs its replica on node %d"
              .formatted(replica.getShard(), caller.getNodeId()));
    }
  }

  private void answerRequest(Replica replica, Caller caller, SuspensionRequest request) {
    awaitRemainingVoters(
        replica,
        caller,
        selectRemainingVoters(replica.getShard(), caller.getNodeId(), request.getIsNew()),
        replica.getRaft().lastIndex(),
        loop.getNowNs() + CALL_TIMEOUT_NS);
  }

  private void applyConsent(Replica replica, SuspensionConsent consent) {
    RaftNode raft = replica.getRaft();
    if (replica.isClosed() || raft.isLeader()) {
      return;
    }
    Suspensions.Growth growth = estimateGrowth(replica, consent);
    if (suspensions.hasRoomForRepairs(replica.getShard(), growth)) {
      suspensions.removeSuspension(replica.getShard());
      resumeReplica(replica, "its node has room for the repair");
      return;
    }
    suspensions.recordSuspension(replica.getShard(), loop.getNowNs(), growth);
    replica.setRetainedFiles(
        new RetainedFiles(consent.getFloorIndex(), Set.copyOf(consent.getPinnedIndexesList())));
    if (!raft.isSuspendedForCapacity()) {
      LOG.warn(
          "Suspending the replica of shard {}: the node is short of disk or memory",
          replica.getShard());
      loop.getMeterRegistry().counter("raftgraph.replica.suspensions").increment();
      raft.setSuspendedForCapacity(true);
    }
  }

  private void resumeReplica(Replica replica, String reason) {
    if (replica.getRaft().isSuspendedForCapacity()) {
      LOG.info("Resuming the replica of shard {}: {}", replica.getShard(), reason);
      replica.getRaft().setSuspendedForCapacity(false);
    }
  }

  private static SuspensionConsent createConsent(Replica leader) {
    return SuspensionConsent.newBuilder()
        .setLogStartOffset(leader.getLog().getStart().offset())
        .setLogEndOffset(leader.getLog().getEnd().offset())
        .setSnapshotBytes(leader.getState().getGraph().getSnapshotBytes())
        .setOutcomeBytes(leader.getState().getOutcomeBytes())
        .setFloorIndex(RetentionFloor.read(leader.getState()).index())
        .addAllPinnedIndexes(PinnedCheckpoints.listIndexes(leader.getState()))
        .build();
  }

  /**
   * Replicas share log offsets, unless one has lost its segments. After a gap, the repair starts
   * from a snapshot.
   */
  private static Suspensions.Growth estimateGrowth(Replica replica, SuspensionConsent leader) {
    long endOffset = replica.getLog().getEnd().offset();
    long diskBytes =
        endOffset >= leader.getLogStartOffset()
            ? Math.max(0, leader.getLogEndOffset() - endOffset)
            : leader.getSnapshotBytes() + leader.getLogEndOffset() - leader.getLogStartOffset();
    return new Suspensions.Growth(
        diskBytes, leader.getOutcomeBytes() - replica.getState().getOutcomeBytes());
  }
}

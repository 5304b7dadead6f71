package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.RaftNode;
import io.raftgraph.raft.Role;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Moves leadership to the replica that the cluster map prefers, and away from a node that stops.
 *
 * <p>The receiving replica asks, because only it knows whether it is ready. A loop asks for one
 * shard at a time, so a restarted node's load rises gradually.
 */
public final class LeaderBalancer {
  private static final MessageType LEADERSHIP_REQUEST = new MessageType(12);
  private static final MessageType LEADERSHIP_ORDER = new MessageType(27);
  private static final long ORDER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long ORDER_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);
  private static final long REQUEST_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final int WARM_UP_INTERVALS = 20;
  private static final long BUSY_CHANGES_PER_INTERVAL = 200;

  /** A busier loop asks for nothing: it would starve the compiler, which runs at a low priority. */
  private static final long MAX_CPU_TIME_PER_INTERVAL_NS = REQUEST_INTERVAL_NS * 8 / 10;

  private static final long MAX_REQUESTER_LAG_MS = 500;
  private static final long HANDOVER_POLL_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long HANDOVER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final EngineLoop loop;
  private final Replicas replicas;
  private boolean isStopping;
  private long lastSequenceSum;
  private int busyIntervals;
  private long lastCpuTimeNs;

  private LeaderBalancer(EngineLoop loop) {
    this.loop = loop;
    this.replicas = loop.getServices().get(Replicas.class);
  }

  static void install(EngineLoop loop) {
    LeaderBalancer balancer = new LeaderBalancer(loop);
    loop.getServices().add(LeaderBalancer.class, balancer);
    loop.scheduleRepeating(REQUEST_INTERVAL_NS, balancer::requestLeadership);
    loop.getMessenger()
        .register(
            LEADERSHIP_REQUEST,
            (requester, _, shard, _) -> {
              Replica replica = balancer.replicas.get(shard);
              if (replica != null
                  && replica.isLeader()
                  && balancer.isPreferred(shard, requester, loop.getNodeId())) {
                transferLeadership(replica, requester);
              }
            });
    loop.getMessenger()
        .register(
            LEADERSHIP_ORDER,
            (_, _, shard, _) -> {
              Replica replica = balancer.replicas.get(shard);
              if (replica != null && !balancer.isStopping && balancer.shouldLead(replica)) {
                balancer.sendRequest(replica);
              }
            });
  }

  /**
   * Makes the preferred leader {@code nodeId} ask for {@code shard} regardless of its warm-up and
   * load.
   */
  public void expediteTransfer(int shard, int nodeId) {
    repeatOrder(shard, nodeId, loop.getNowNs() + ORDER_TIMEOUT_NS);
  }

  private void repeatOrder(int shard, int nodeId, long deadlineNs) {
    if (loop.getTopology().getLeader(shard) != nodeId && loop.getNowNs() < deadlineNs) {
      loop.getMessenger().sendToShard(nodeId, shard, LEADERSHIP_ORDER);
      loop.schedule(ORDER_INTERVAL_NS, () -> repeatOrder(shard, nodeId, deadlineNs));
    }
  }

  /**
   * Transfers this loop's leaderships, and runs {@code onDone} when none is left that can be
   * transferred.
   */
  public void handOver(Runnable onDone) {
    isStopping = true;
    continueHandover(loop.getNowNs() + HANDOVER_TIMEOUT_NS, onDone);
  }

  private void continueHandover(long deadlineNs, Runnable onDone) {
    boolean isTransferring = false;
    for (Replica replica : replicas.getAll()) {
      isTransferring |= transferLeadership(replica, Configuration.NO_NODE);
    }
    if (isTransferring && loop.getNowNs() < deadlineNs) {
      loop.schedule(HANDOVER_POLL_NS, () -> continueHandover(deadlineNs, onDone));
    } else {
      onDone.run();
    }
  }

  private void requestLeadership() {
    List<Replica> candidates =
        replicas.isCatchingUp()
            ? List.of()
            : replicas.getAll().stream().filter(this::shouldLead).toList();
    long cpuTimeNs = loop.getNode().getPlatform().getThreadCpuTimeNs();
    boolean isSaturated = cpuTimeNs - lastCpuTimeNs > MAX_CPU_TIME_PER_INTERVAL_NS;
    lastCpuTimeNs = cpuTimeNs;
    if (!isStopping
        && !isWarmingUp(!candidates.isEmpty())
        && !isSaturated
        && !candidates.isEmpty()) {
      sendRequest(candidates.get(loop.getRandom().nextInt(candidates.size())));
    }
  }

  private void sendRequest(Replica replica) {
    loop.getMessenger()
        .sendToShard(replica.getRaft().leaderId(), replica.getShard(), LEADERSHIP_REQUEST);
  }

  /**
   * Under heavy load, spaces the requests of the node's loops, so that its JVM compiles the
   * leader's code before it leads much.
   */
  private boolean isWarmingUp(boolean hasCandidates) {
    long sequenceSum =
        replicas.getAll().stream().mapToLong(replica -> replica.getState().getNextSequence()).sum();
    boolean isBusy = sequenceSum - lastSequenceSum > BUSY_CHANGES_PER_INTERVAL;
    lastSequenceSum = sequenceSum;
    if (isBusy && (hasCandidates || replicas.getAll().stream().anyMatch(Replica::isLeader))) {
      busyIntervals++;
    }
    int firstRequest =
        WARM_UP_INTERVALS + loop.getIndex() * WARM_UP_INTERVALS / loop.getNode().getLoops().size();
    if (busyIntervals == firstRequest && loop.getNode().getPlatform().isGrowingHeap()) {
      busyIntervals -= 1 + loop.getIndex();
    }
    return isBusy
        && busyIntervals < firstRequest + WARM_UP_INTERVALS
        && busyIntervals != firstRequest;
  }

  private boolean shouldLead(Replica replica) {
    RaftNode raft = replica.getRaft();
    return raft.role() == Role.FOLLOWER
        && raft.leaderId() != Configuration.NO_NODE
        && !raft.hasSlowDisk()
        && replica.isCaughtUp(MAX_REQUESTER_LAG_MS)
        && isPreferred(replica.getShard(), loop.getNodeId(), raft.leaderId());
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

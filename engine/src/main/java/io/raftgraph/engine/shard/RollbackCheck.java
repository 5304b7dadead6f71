package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.graph.state.Versions;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.HardState;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.raft.RaftNode;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a data directory that was restored across a reboot, in a cluster with one replica per
 * shard. The links of the shards on other nodes name versions and indexes of this node's logs, and
 * no replica of a rebooted node leads if one of those lies beyond its log.
 *
 * <p>It misses a loss that no link has seen, and one that only unreachable nodes know. Thread-safe.
 */
final class RollbackCheck implements ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackCheck.class);
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final Node node;
  private final List<Replicas> replicasByLoop;
  private final List<Integer> remoteShards;
  private final Set<Integer> unopenedShards = ConcurrentHashMap.newKeySet();

  /** The unopened shards and the unanswered calls. */
  private final AtomicInteger pendingCount = new AtomicInteger();

  private final AtomicBoolean hasFoundLoss = new AtomicBoolean();

  RollbackCheck(Node node, List<Replicas> replicasByLoop) {
    this.node = node;
    this.replicasByLoop = replicasByLoop;
    Topology topology = node.getControlLoop().getTopology();
    IntStream.range(0, topology.getShardCount())
        .filter(shard -> topology.getReplicaNodes(shard).contains(node.getConfig().nodeId()))
        .forEach(unopenedShards::add);
    remoteShards =
        IntStream.range(0, topology.getShardCount())
            .filter(shard -> !unopenedShards.contains(shard))
            .boxed()
            .toList();
    pendingCount.set(unopenedShards.size());
  }

  /** Must precede the start of the loops. */
  void install() {
    for (Replicas replicas : replicasByLoop) {
      replicas.registerCallHandler(MessageType.GET_LINK_POSITIONS, RollbackCheck::sendPositions);
      if (remoteShards.isEmpty() || unopenedShards.isEmpty()) {
        replicas.passRollbackCheck();
      } else {
        replicas.addListener(this);
      }
    }
  }

  static boolean isAwaitingCheck(Replica replica) {
    RaftNode raft = replica.getRaft();
    return raft.getRecoveryReason() == HardState.RecoveryReason.MISSING_WITNESS
        && raft.isOnlyVoter()
        && !raft.isRebuilding();
  }

  @Override
  public void onOpened(Replica replica) {
    if (unopenedShards.remove(replica.getShard())) {
      if (isAwaitingCheck(replica)) {
        queryLinks(replica);
      }
      finishStep();
    }
  }

  private void queryLinks(Replica replica) {
    EngineLoop loop = replica.getLoop();
    int shard = replica.getShard();
    int epoch = HistoryEpochs.getEpoch(replica.getRaft().lastTerm());
    long lastIndex = replica.getRaft().lastIndex();
    long nextVersion = Versions.getOffset(epoch) + findNextSequence(replica);
    pendingCount.addAndGet(remoteShards.size());
    for (int remoteShard : remoteShards) {
      ShardCall call =
          ShardCall.of(
              output -> output.writeVarint(shard),
              reply -> {
                long version = reply.readVarint();
                long position = reply.readVarint();
                if ((Versions.getEpoch(version) == epoch && version >= nextVersion)
                    || (BookmarkPositions.getEpoch(position) == epoch
                        && BookmarkPositions.getIndex(position) > lastIndex)) {
                  reportLoss(shard, remoteShard);
                }
                finishStep();
              },
              _ -> finishStep());
      loop.getCalls()
          .callAnyReplica(
              remoteShard, MessageType.GET_LINK_POSITIONS, loop.getNowNs() + CALL_TIMEOUT_NS, call);
    }
  }

  /** The end of the log is applied only after an election. */
  private static long findNextSequence(Replica replica) {
    return replica.getRaft().listUnappliedEntries().reversed().stream()
        .filter(entry -> entry.type() == Entry.COMMAND)
        .findFirst()
        .map(entry -> new EntryReader().wrap(entry.payload()).nextSequence())
        .orElse(replica.getState().getNextSequence());
  }

  private void reportLoss(int shard, int remoteShard) {
    if (!hasFoundLoss.getAndSet(true)) {
      LOG.error(
          "Shard {} has seen changes of shard {} that this data directory lacks, so it is an older copy. Start the node with the latest directory, or accept the loss with 'raftgraph admin force-leader'",
          remoteShard,
          shard);
    }
  }

  private void finishStep() {
    if (pendingCount.decrementAndGet() == 0 && !hasFoundLoss.get()) {
      node.broadcast(loop -> replicasByLoop.get(loop.getIndex()).passRollbackCheck());
    }
  }

  /** Any applied state will do, since all of it is committed. */
  private static void sendPositions(Replica replica, Caller caller, WireReader request) {
    MirrorLink link = replica.getState().findLink(request.readVarint32());
    caller
        .reply()
        .writeVarint(link == null ? 0 : link.getReceivedVersion())
        .writeVarint(link == null ? 0 : link.getPeerIndex());
  }
}

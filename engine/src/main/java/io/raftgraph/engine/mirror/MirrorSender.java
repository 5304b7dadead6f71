package io.raftgraph.engine.mirror;

import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.Versions;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.raft.HistoryEpochs;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ships the applied outboxes of a shard during one term of leadership. A pair of shards without
 * traffic costs no message, timer or log record.
 */
public final class MirrorSender {
  /** Mirrors that nobody waits for are sent this late, so that more share a batch and an entry. */
  private static final long LINGER_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Replica replica;
  private final ShardState state;

  private final @Nullable MirrorChannel[] channels;
  private final BitSet unsentTargets = new BitSet();
  private final BitSet lingeringTargets = new BitSet();
  private final BitSet untrimmedTargets = new BitSet();
  private final Runnable sendTask = this::sendBatches;

  /** The last version that the leaders of earlier terms assigned in this history. */
  private final long inheritedVersion;

  private long backlogBytes;
  private boolean isClosed;

  MirrorSender(Replica replica) {
    this.replica = replica;
    this.state = replica.getState();
    inheritedVersion =
        Versions.getOffset(HistoryEpochs.getEpoch(replica.getTerm())) + state.getNextSequence() - 1;

    this.channels = new MirrorChannel[state.getShardCount()];
    state.setOutboxListener(this::onMirrorsAdded);
    for (int target = 0; target < channels.length; target++) {
      MirrorLink link = state.findLink(target);
      if (link != null && link.getBytesAfter(link.getHead()) > 0) {
        onMirrorsAdded(target, link.getBytesAfter(link.getHead()));
        scheduleSend(target);
      }
    }
  }

  /** Returns the length of all unacknowledged mirrors. */
  public long getBacklogBytes() {
    return backlogBytes;
  }

  /** Returns the shards that have yet to save a mirror. */
  BitSet findUnsavedTargets() {
    BitSet targets = new BitSet();
    untrimmedTargets.stream().filter(target -> getBacklogBytes(target) > 0).forEach(targets::set);
    return targets;
  }

  public long getBacklogBytes(int targetShard) {
    return getChannel(targetShard).getBacklogBytes();
  }

  /** Returns the index of {@code peerShard} for a bookmark, or 0 if it has no mirror to cover. */
  public long getPeerIndex(int peerShard) {
    return state.findLink(peerShard) == null ? 0 : getChannel(peerShard).getPeerIndex();
  }

  /**
   * Returns the shard and the bookmark position of this shard and of each of {@code peerShards}.
   */
  public long[] createBookmarkPairs(BitSet peerShards) {
    long[] pairs = new long[2 + 2 * peerShards.cardinality()];
    pairs[0] = replica.getShard();
    pairs[1] = BookmarkPositions.markDeciding(BookmarkPositions.getAppliedPosition(replica));
    for (int index = 2, shard = -1; index < pairs.length; index += 2) {
      shard = peerShards.nextSetBit(shard + 1);
      pairs[index] = shard;
      pairs[index + 1] = getPeerIndex(shard);
    }
    return pairs;
  }

  /**
   * Runs {@code waiter} once {@code targetShards} have saved every mirror that is applied here now,
   * or aborts it when leadership ends or soon after {@code deadlineNs}.
   */
  public void awaitSaved(BitSet targetShards, long deadlineNs, Waiter waiter) {
    if (isClosed) {
      waiter.onAborted();
      return;
    }
    if (targetShards.isEmpty()) {
      waiter.onReady();
      return;
    }
    MirrorBarrier barrier = new MirrorBarrier(waiter, deadlineNs);
    for (int target = targetShards.nextSetBit(0);
        target >= 0;
        target = targetShards.nextSetBit(target + 1)) {
      barrier.addTarget(getChannel(target));
      scheduleSend(target);
    }
    barrier.onTargetSaved();
  }

  /**
   * Returns the shards that have yet to save the delete of an edge that {@code selectors} match.
   */
  public BitSet findUnsavedDeletes(List<DeleteEdges> selectors) {
    BitSet targets = new BitSet();
    untrimmedTargets.stream()
        .filter(target -> getChannel(target).hasUnsavedDelete(selectors))
        .forEach(targets::set);
    return targets;
  }

  void scheduleSend(int targetShard) {
    if (unsentTargets.isEmpty()) {
      replica.getLoop().runAfterInput(sendTask);
    }
    unsentTargets.set(targetShard);
  }

  void onAcknowledged(long byteCount) {
    backlogBytes -= byteCount;
  }

  /** Logs all trims together: a trim that is lost only causes a retransmission after a failover. */
  void runMaintenance() {
    if (!replica.isWritable()) {
      return;
    }
    for (int target : untrimmedTargets.stream().toArray()) {
      if (getChannel(target).runMaintenance()) {
        untrimmedTargets.clear(target);
      }
    }
  }

  void close() {
    isClosed = true;
    state.setOutboxListener(null);
    for (MirrorChannel channel : channels) {
      if (channel != null) {
        channel.close();
      }
    }
  }

  private void onMirrorsAdded(int targetShard, long byteCount) {
    backlogBytes += byteCount;
    untrimmedTargets.set(targetShard);
    if (lingeringTargets.isEmpty()) {
      replica.getLoop().schedule(LINGER_NS, this::sendLingeringMirrors);
    }
    lingeringTargets.set(targetShard);
  }

  private void sendLingeringMirrors() {
    lingeringTargets.stream().forEach(this::scheduleSend);
    lingeringTargets.clear();
  }

  private void sendBatches() {
    for (int target = unsentTargets.nextSetBit(0);
        target >= 0 && !isClosed;
        target = unsentTargets.nextSetBit(target + 1)) {
      getChannel(target).sendBatches();
    }
    unsentTargets.clear();
  }

  private MirrorChannel getChannel(int targetShard) {
    MirrorChannel channel = channels[targetShard];
    if (channel == null) {
      channel = new MirrorChannel(this, replica, targetShard, inheritedVersion);
      channels[targetShard] = channel;
    }
    return channel;
  }
}

package io.raftgraph.engine.mirror;

import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.HistoryEpochs;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The history of each other shard that a shard follows, during one term of leadership.
 *
 * <p>The epochs of concurrent overrides do not tell which is later, so a shard follows the one
 * whose leader it heard last. A switch between them invalidates its repair and its bookmark
 * position for that peer.
 */
public final class PeerHistories {
  /** Followed by a shard number. Holds the stored fields of a {@link History}. */
  private static final String KEY_PREFIX = "mirror/history/";

  private static final class History {
    /** As in {@link HistoryEpochs#getHistoryNumber}. */
    long number;

    /**
     * After a switch, replaces {@link MirrorLink#getPeerIndex}, which is a maximum over both
     * histories. Otherwise 0.
     */
    long position;

    /** The number of switches in this term; not stored. */
    int switchCount;
  }

  private final ShardState state;
  private final Evaluator evaluator;
  private final @Nullable History[] histories;
  private boolean isClosed;

  public PeerHistories(Replica leader) {
    state = leader.getState();
    evaluator = leader.getEvaluator();
    histories = new History[state.getShardCount()];
  }

  /** Returns the highest epoch of {@code peerShard} that the applied {@code state} depends on. */
  public static int readKnownEpoch(ShardState state, int peerShard) {
    MirrorLink link = state.findLink(peerShard);
    return HistoryEpochs.getEpochOfHistory(
        Math.max(readHistory(state, peerShard).number, link == null ? 0 : link.getPeerEpoch()));
  }

  public long getHistoryNumber(int peerShard) {
    return getHistory(peerShard).number;
  }

  /**
   * Returns whether this shard has also followed a history that is concurrent to the present one.
   */
  public boolean hasSwitched(int peerShard) {
    return getPosition(peerShard) > 0;
  }

  public int getSwitchCount(int peerShard) {
    return getHistory(peerShard).switchCount;
  }

  /** Returns whether this shard has yet to repair its edges with the followed history. */
  public boolean isRepairPending(int peerShard) {
    int epoch = HistoryEpochs.getEpochOfHistory(getHistoryNumber(peerShard));
    return epoch > 0
        && HistoryEpochs.needsRepair(
            epoch, evaluator.getOverrideState().getRepairedEpoch(peerShard));
  }

  /**
   * Returns those {@code peerShards} whose edges a repair after an override of either shard may
   * rewrite.
   */
  public BitSet selectUnrepairedShards(BitSet peerShards) {
    boolean isOwnRepairPending = evaluator.getOverrideState().isRepairPending();
    BitSet shards = new BitSet();
    peerShards.stream()
        .filter(shard -> isOwnRepairPending || isRepairPending(shard))
        .forEach(shards::set);
    return shards;
  }

  /**
   * Follows {@code historyNumber} if it is of a later generation. It may come from stale routing.
   */
  public void observeHistory(int peerShard, long historyNumber) {
    History history = getHistory(peerShard);
    if (HistoryEpochs.compareGenerations(historyNumber, history.number) > 0) {
      history.number = historyNumber;
      history.position = 0;
      logHistory(peerShard);
    }
  }

  /** Handles a message from a leader of {@code peerShard} that has applied {@code position}. */
  void observeLeader(int peerShard, long historyNumber, long position) {
    if (historyNumber == 0 || isClosed) {
      return;
    }
    observeHistory(peerShard, historyNumber);
    History history = getHistory(peerShard);
    if (historyNumber == history.number) {
      history.position = history.position == 0 ? 0 : Math.max(history.position, position);
    } else if (HistoryEpochs.compareGenerations(historyNumber, history.number) == 0) {
      history.number = historyNumber;
      history.position = position;
      history.switchCount++;
      evaluator.getOverrideState().setRepairedEpoch(peerShard, 0);
      logHistory(peerShard);
    }
  }

  /** Returns the peer's position for a bookmark if {@link #hasSwitched}, and otherwise 0. */
  long getPosition(int peerShard) {
    return getHistory(peerShard).position;
  }

  /** Logs the result of {@link #getPosition} for later leaders. */
  void logPosition(int peerShard) {
    if (hasSwitched(peerShard)) {
      logHistory(peerShard);
    }
  }

  void close() {
    isClosed = true;
  }

  private History getHistory(int peerShard) {
    History history = histories[peerShard];
    if (history == null) {
      history = readHistory(state, peerShard);
      histories[peerShard] = history;
    }
    return history;
  }

  private void logHistory(int peerShard) {
    History history = getHistory(peerShard);
    evaluator.setSystemValue(
        KEY_PREFIX + peerShard,
        new WireWriter().writeVarint(history.number).writeVarint(history.position).toByteArray());
  }

  private static History readHistory(ShardState state, int peerShard) {
    History history = new History();
    SystemValue stored = state.getSystemValue(KEY_PREFIX + peerShard);
    MirrorLink link = state.findLink(peerShard);
    if (stored != null) {
      WireReader input = new WireReader(stored.bytes());
      history.number = input.readVarint();
      history.position = input.readVarint();
    } else if (link != null) {
      // Earlier releases stored the peer's epochs only in the link.
      long term = HistoryEpochs.getFirstTerm(BookmarkPositions.getEpoch(link.getPeerIndex()));
      history.number = Math.max(link.getPeerEpoch(), HistoryEpochs.getHistoryNumber(term));
    }
    return history;
  }
}

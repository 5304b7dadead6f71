package io.raftgraph.engine.index;

import io.raftgraph.engine.index.coverage.PartCoverage;
import io.raftgraph.engine.index.feed.LiveIndex;
import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.Bookmark;
import io.raftgraph.raft.HistoryEpochs;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The consistency that one request needs of the traversal index. Before it reads a row or a list,
 * also an absent one, the request asks whether its reader covers that shard or vertex. Owned by one
 * loop.
 */
public final class IndexRead implements IndexCoverage {
  private final LiveIndex live;
  private final CoverageWaiters waiters;
  private final @Nullable Bookmark bookmark;
  private final long requiredRound;

  /** The round that {@link #awaitRound} waits for, which is at least the required one. */
  private final long preferredRound;

  /** The time to which the lag refers; 0 for a leader read, which has none. */
  private final long startNs;

  IndexRead(
      LiveIndex live,
      CoverageWaiters waiters,
      @Nullable Bookmark bookmark,
      long requiredRound,
      long preferredRound,
      long startNs) {
    this.live = live;
    this.waiters = waiters;
    this.bookmark = bookmark;
    this.requiredRound = requiredRound;
    this.preferredRound = preferredRound;
    this.startNs = startNs;
  }

  public long getRequiredRound() {
    return requiredRound;
  }

  public TraversalIndex getIndex() {
    return live.getIndex();
  }

  /** Returns the median over the voters of the time in which they answer a probe. */
  public long getRoundTripNs() {
    return live.getRoundTripNs();
  }

  /** Returns whether an execution that starts now will probably find all its shards covered. */
  public boolean isRoundComplete() {
    return live.getSettledRound() >= preferredRound;
  }

  /**
   * Runs {@code task} once {@link #isRoundComplete}, or after a short timeout. That only avoids
   * repeated executions, and proves no coverage.
   */
  public void awaitRound(Runnable task) {
    waiters.awaitRound(preferredRound, task);
  }

  @Override
  public boolean isCovered(IndexReader reader, int shard) {
    PartCoverage state = findState(reader, shard);
    return state != null
        && state.getCoveredRound() >= requiredRound
        && hasReachedBookmark(state, shard);
  }

  @Override
  public boolean isCovered(IndexReader reader, int shard, long vertexHash) {
    return coversVertex(findState(reader, shard), shard, vertexHash);
  }

  /** Returns whether a reader that is acquired now will probably cover the vertex. */
  public boolean isCoveredByNewestState(int shard, long vertexHash) {
    return live.isFed() && coversVertex(live.getPart(shard).getState(), shard, vertexHash);
  }

  /**
   * Waits until the newest state covers the vertex and has reached {@code minIndex}. Aborts at the
   * deadline, or if the shard is far behind. Never calls {@code waiter} from within this call.
   */
  public void awaitCoverage(
      int shard, long vertexHash, long minIndex, long deadlineNs, Waiter waiter) {
    waiters.awaitState(
        live.getPart(shard),
        state -> coversVertex(state, shard, vertexHash) && state.getPosition().index() >= minIndex,
        deadlineNs,
        waiter);
  }

  @Override
  public boolean mayLag() {
    return startNs != 0;
  }

  @Override
  public long getLagMs(IndexReader reader, int shard) {
    PartCoverage state = findState(reader, shard);
    long round = Math.max(requiredRound, state == null ? 0 : state.getCoveredRound());
    return Math.ceilDiv(Math.max(0, startNs - round), TimeUnit.MILLISECONDS.toNanos(1));
  }

  @Override
  public long getLagEntries(IndexReader reader, int shard) {
    PartCoverage state = findState(reader, shard);
    return startNs == 0 || state == null ? 0 : state.getLagEntries();
  }

  LiveIndex getLiveIndex() {
    return live;
  }

  private boolean coversVertex(@Nullable PartCoverage state, int shard, long vertexHash) {
    return state != null
        && state.coversVertex(requiredRound, vertexHash)
        && hasReachedBookmark(state, shard);
  }

  private boolean hasReachedBookmark(PartCoverage state, int shard) {
    long position = bookmark == null ? 0 : bookmark.getIndex(shard);
    return position == 0
        || (BookmarkPositions.getEpoch(position)
                == HistoryEpochs.getEpoch(state.getPosition().term())
            && BookmarkPositions.getIndex(position) <= state.getPosition().index());
  }

  private static @Nullable PartCoverage findState(IndexReader reader, int shard) {
    return reader.hasPart(shard) ? (PartCoverage) reader.getAttachment(shard) : null;
  }
}

package io.raftgraph.engine.index;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.index.coverage.PartCoverage;
import io.raftgraph.engine.index.feed.LiveIndex;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.IndexNodes;
import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.Bookmark;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts the reads of one loop on the node's traversal index. Owned by that loop. */
public final class IndexReads {
  /** A follower read of a shard that is further behind goes to the shard's replicas. */
  private static final long MAX_FOLLOWER_LAG_MS = 1000;

  /** A follower read waits briefly for a round if the index is further behind. */
  private static final long PREFERRED_FOLLOWER_LAG_MS = 100;

  /** What this loop has of the present index. */
  private record Binding(LiveIndex live, ReaderPool readers, CoverageWaiters waiters) {}

  private final EngineLoop loop;
  private final IndexNodes indexNodes;

  /** The pools of earlier indexes whose readers are still in use. */
  private final List<ReaderPool> retiredPools = new ArrayList<>();

  private volatile @Nullable Binding binding;

  IndexReads(EngineLoop loop) {
    this.loop = loop;
    indexNodes = loop.getNode().getIndexNodes();
  }

  /** Returns null unless the node has a ready index. */
  public @Nullable TraversalIndex getIndex() {
    Binding current = findReadyBinding();
    return current == null ? null : current.live().getIndex();
  }

  /**
   * Starts a linearizable read, or returns null unless the node has a ready index. It serves every
   * request that has arrived before this call.
   */
  public @Nullable IndexRead beginLeaderRead() {
    Binding current = findReadyBinding();
    if (current == null) {
      return null;
    }
    long round = current.live().requestNextRound();
    return new IndexRead(current.live(), current.waiters(), null, round, round, 0);
  }

  /** Like {@link #beginLeaderRead}, for a request whose earlier read has required {@code round}. */
  public @Nullable IndexRead continueLeaderRead(long round) {
    Binding current = findReadyBinding();
    if (current == null) {
      return null;
    }
    // The index may have been replaced since.
    current.live().requestRound(round);
    return new IndexRead(current.live(), current.waiters(), null, round, round, 0);
  }

  /**
   * Like {@link #beginLeaderRead}. Also returns null if {@code bookmark} names another epoch.
   *
   * @param maxLagMs unsigned
   */
  public @Nullable IndexRead beginFollowerRead(long maxLagMs, @Nullable Bookmark bookmark) {
    Binding current = findReadyBinding();
    if (current == null || (bookmark != null && namesOtherEpoch(bookmark, current.live()))) {
      return null;
    }
    // After a stall within this cycle, the loop's cached time can precede the request itself.
    loop.refreshClock();
    long nowNs = loop.getNowNs();
    // A round from before a suspension is older than its monotonic time says.
    long minRound = Math.max(1, loop.getSuspensions().getResumeTimeNs(0));
    long lagMs = maxLagMs < 0 ? MAX_FOLLOWER_LAG_MS : Math.min(maxLagMs, MAX_FOLLOWER_LAG_MS);
    long preferredLagNs = TimeUnit.MILLISECONDS.toNanos(Math.min(lagMs, PREFERRED_FOLLOWER_LAG_MS));
    // Asking earlier than needed keeps a steady load from ever waiting.
    current.live().requestRound(Math.max(minRound, nowNs - preferredLagNs / 2));
    return new IndexRead(
        current.live(),
        current.waiters(),
        bookmark,
        Math.max(minRound, nowNs - TimeUnit.MILLISECONDS.toNanos(lagMs)),
        Math.max(minRound, nowNs - preferredLagNs),
        nowNs);
  }

  /**
   * Returns a reader that has pinned the newest state, or null if the index of {@code read} has
   * been dropped. The caller ends with {@link #releaseReader}.
   */
  public @Nullable IndexReader acquireReader(IndexRead read) {
    Binding current = binding;
    return current != null && current.live().equals(read.getLiveIndex())
        ? current.readers().acquireReader()
        : null;
  }

  public void releaseReader(IndexReader reader) {
    for (int index = 0; index < retiredPools.size(); index++) {
      if (retiredPools.get(index).containsReader(reader)) {
        retiredPools.get(index).releaseReader(reader);
        retiredPools.removeIf(ReaderPool::tryClose);
        return;
      }
    }
    requireNonNull(binding).readers().releaseReader(reader);
  }

  /** Takes over this loop's reference to {@code live}. */
  void replaceIndex(@Nullable LiveIndex live) {
    Binding previous = binding;
    if (previous != null && !previous.readers().tryClose()) {
      retiredPools.add(previous.readers());
    }
    binding =
        live == null
            ? null
            : new Binding(live, new ReaderPool(live), new CoverageWaiters(loop, live));
  }

  /** Thread-safe. */
  void onProgress(long settledRound) {
    Binding current = binding;
    if (current != null) {
      current.waiters().onProgress(settledRound);
    }
  }

  /** The loop must have stopped. */
  void closeReaders() {
    Binding current = binding;
    if (current != null) {
      current.readers().closeReaders();
    }
    retiredPools.forEach(ReaderPool::closeReaders);
  }

  private @Nullable Binding findReadyBinding() {
    return indexNodes.isOwnIndexReady() ? binding : null;
  }

  private static boolean namesOtherEpoch(Bookmark bookmark, LiveIndex live) {
    for (Map.Entry<Integer, Long> entry : bookmark.indexByShard().entrySet()) {
      int shard = entry.getKey();
      PartCoverage state =
          shard >= 0 && shard < live.getIndex().getShardCount()
              ? live.getPart(shard).getState()
              : null;
      if (state != null
          && HistoryEpochs.getEpoch(state.getPosition().term())
              != BookmarkPositions.getEpoch(entry.getValue())) {
        return true;
      }
    }
    return false;
  }
}

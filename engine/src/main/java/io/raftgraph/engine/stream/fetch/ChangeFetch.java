package io.raftgraph.engine.stream.fetch;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.engine.stream.fetch.FetchReply.Progress;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.segment.SegmentLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One fetch of changes on a replica. It reads the tail cache or one block of history. At the end of
 * the log it waits for a change or its deadline. Only applied, and so committed, entries are read.
 */
final class ChangeFetch {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeFetch.class);

  /**
   * Each batch from a larger block waits in the history queue and pays for its own changes. Paying
   * for the block at once would stop the other readers for long, again after each eviction.
   */
  private static final int LARGE_BLOCK_BYTES = 2 * LogReads.MAX_READ_BYTES;

  private final FetchService service;
  private final ShardFeed feed;
  private final Replica replica;
  private final SegmentLog segments;
  private final Caller caller;
  private final FetchRequest request;
  private final LogScanner scanner;
  private final long deadlineNs;
  private @Nullable EntryBlock historyBlock;
  private boolean hasQueued;

  ChangeFetch(FetchService service, ShardFeed feed, Caller caller, FetchRequest request) {
    this.service = service;
    this.feed = feed;
    this.replica = feed.getReplica();
    this.segments = replica.getLog();
    this.caller = caller;
    this.request = request;
    this.scanner = new LogScanner(request);
    this.deadlineNs = replica.getLoop().getNowNs() + request.waitNs();
  }

  /** Continues until the fetch is answered, waits for a change, or waits for a history read. */
  void run() {
    if (!service.checkServing(replica, caller)) {
      return;
    }
    try {
      // A rebuild may have run while this fetch waited.
      StreamErrors.checkHistory(replica, request.position());
      WireWriter output = service.clearOutput();
      if (request.position().index() > replica.getAppliedIndex()
          || scanner.getSequence() >= replica.getState().getNextSequence()) {
        waitOrReply(Progress.AHEAD, output);
      } else {
        scanner.skipTo(
            PositionFinder.checkRetained(
                replica, scanner.getSequence(), "the changes after token"));
        scanLog(output);
      }
    } catch (RaftGraphException e) {
      caller.fail(e.getDetail());
    } catch (RuntimeException e) {
      caller.redirect(StreamErrors.recordScanFailure(replica.getLoop(), replica.getShard(), e));
    }
  }

  private void scanLog(WireWriter output) {
    long startSequence = request.position().sequence();
    feed.getTailCache().scanEntries(scanner, output);
    if (!scanner.isFull()
        && scanner.getNextIndex() <= replica.getAppliedIndex()
        && scanner.getSequence() == startSequence) {
      if (!scanHistory(output)) {
        requestHistory(output);
        return;
      }
      feed.getTailCache().scanEntries(scanner, output);
    }
    if (scanner.isFull() || scanner.getNextIndex() <= replica.getAppliedIndex()) {
      reply(Progress.BEHIND, output);
    } else if (scanner.getSequence() > startSequence) {
      reply(Progress.CAUGHT_UP, output);
    } else {
      waitOrReply(Progress.CAUGHT_UP, output);
    }
  }

  /** Returns whether a history block with the next entry was in memory. */
  private boolean scanHistory(WireWriter output) {
    EntryBlock block = historyBlock == null ? findCachedBlock() : historyBlock;
    if (block == null) {
      return false;
    }
    if (historyBlock != null && findAnyCachedBlock() == null) {
      service.getHistoryCache().putBlock(replica.getShard(), block);
    }
    historyBlock = null;
    for (; block != null && !scanner.isFull(); block = findCachedBlock()) {
      long startBytes = scanner.getPassedBytes();
      scanner.scanBlock(block, output);
      if (isLarge(block)) {
        service.getHistory().chargeBytes(scanner.getPassedBytes() - startBytes);
      }
    }
    return true;
  }

  private @Nullable EntryBlock findCachedBlock() {
    EntryBlock block = findAnyCachedBlock();
    return isLarge(block) && !hasQueued ? null : block;
  }

  @Nullable EntryBlock findAnyCachedBlock() {
    return service.getHistoryCache().findBlock(replica.getShard(), scanner.getNextIndex());
  }

  static boolean isLarge(@Nullable EntryBlock block) {
    return block != null && block.getByteCount() > LARGE_BLOCK_BYTES;
  }

  private void requestHistory(WireWriter output) {
    if (scanner.getNextIndex() >= segments.getFirstIndex()) {
      hasQueued = true;
      service.getHistory().submitLogRead(caller, this);
    } else if (scanner.getSequence() + 1 == replica.getState().getNextSequence()) {
      // The entries that this replica replaced by a snapshot hold no change after the position.
      scanner.skipTo(replica.getAppliedIndex() + 1);
      waitOrReply(Progress.CAUGHT_UP, output);
    } else {
      redirectForHistory();
    }
  }

  LogReads.ShardQueue getShardQueue() {
    return feed.getHistoryQueue();
  }

  SegmentLog getSegments() {
    return segments;
  }

  long getNextIndex() {
    return scanner.getNextIndex();
  }

  int getMaxBytes() {
    return request.options().maxBytes();
  }

  boolean isUrgent() {
    return request.isUrgent(caller);
  }

  /** Ends the wait for a history read with {@code block}, which holds the next entry. */
  void continueWith(EntryBlock block) {
    if (caller.leaveQueue()) {
      historyBlock = block;
      run();
    }
  }

  /** Ends the wait for a history read that threw {@code failure}, or else found no entry. */
  void failRead(@Nullable Exception failure) {
    if (failure != null) {
      LOG.warn(
          "shard {}: a stream cannot read entry {}: {}",
          replica.getShard(),
          scanner.getNextIndex(),
          failure.toString());
    }
    if (caller.leaveQueue()) {
      redirectForHistory();
    }
  }

  private void redirectForHistory() {
    caller.redirect(
        StreamErrors.createUnavailableError(
            replica.getShard(), "holds the log from index " + scanner.getNextIndex()));
  }

  private void waitOrReply(Progress progress, WireWriter output) {
    if (replica.getLoop().getNowNs() < deadlineNs) {
      feed.addWaitingFetch(this);
    } else {
      reply(progress, output);
    }
  }

  private void reply(Progress progress, WireWriter output) {
    new FetchReply(
            scanner.getPosition(), scanner.getNextIndex(), progress, new Slice().wrap(output))
        .sendTo(caller, request, replica.getLoop().getNodeId());
  }
}

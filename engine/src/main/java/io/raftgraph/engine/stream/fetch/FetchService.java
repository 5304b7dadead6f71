package io.raftgraph.engine.stream.fetch;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.EntryListener;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.engine.stream.position.GroupPositions;
import io.raftgraph.engine.stream.snapshot.SnapshotViews;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves fetches from the replicas of one loop. */
public final class FetchService implements EntryListener {
  public static final long TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final @Nullable ShardFeed[] feedsByShard;
  private final List<ShardFeed> feeds = new ArrayList<>();
  private final SharedStreamState sharedState;
  private final HistoryReader history;
  private final HistoryCache historyCache = new HistoryCache();
  private final WireWriter output = new WireWriter();
  private final long cacheBytes;
  private final long maxLagMs;
  private final SnapshotViews views;

  private FetchService(
      EngineLoop loop, SharedStreamState sharedState, HistoryReader history, SnapshotViews views) {
    this.views = views;
    this.sharedState = sharedState;
    feedsByShard = new ShardFeed[loop.getTopology().getMetadataShard() + 1];
    this.history = history;
    cacheBytes =
        loop.getSettings().get(StreamSettings.CACHE_SIZE) / loop.getNode().getConfig().loopCount();
    maxLagMs = loop.getSettings().get(StreamSettings.MAX_LAG).toMillis();
  }

  public static FetchService install(
      EngineLoop loop,
      Replicas replicas,
      SharedStreamState sharedState,
      HistoryReader history,
      SnapshotViews views) {
    FetchService service = new FetchService(loop, sharedState, history, views);

    replicas.addListener(service);
    replicas.registerCallHandler(MessageType.FETCH_CHANGES, service::handleFetch);
    loop.scheduleRepeating(TICK_INTERVAL_NS, service::runTick);
    loop.scheduleRepeating(
        TICK_INTERVAL_NS, new ReplicaAdvisor(loop, replicas, sharedState)::checkReplicas);
    return service;
  }

  HistoryReader getHistory() {
    return history;
  }

  HistoryCache getHistoryCache() {
    return historyCache;
  }

  /** Returns the empty buffer for the items of a reply that is sent before the caller returns. */
  WireWriter clearOutput() {
    return output.clear();
  }

  /** Returns whether {@code replica} may serve streams; if not, redirects {@code caller}. */
  boolean checkServing(Replica replica, Caller caller) {
    boolean isServing = isServing(replica);
    if (!isServing) {
      caller.redirect(
          StreamErrors.createUnavailableError(
              replica.getShard(), "is in contact with a majority and caught up"));
    }
    return isServing;
  }

  @Override
  public void onEntryApplied(Replica replica, Entry entry) {
    ShardFeed feed = feedsByShard[replica.getShard()];
    if (feed != null) {
      feed.onEntryApplied(entry, cacheBytes / feeds.size());
    }
  }

  @Override
  public void onEntriesCopied(Replica replica, Supplier<List<LogEntry>> entries) {
    onStateReplaced(replica);
  }

  @Override
  public void onClosed(Replica replica) {
    ShardFeed feed = feedsByShard[replica.getShard()];
    if (feed != null) {
      removeFeed(feed);
      feed.runWaitingFetches();
    }
  }

  @Override
  public void onRoleChanged(Replica replica) {
    ShardFeed feed = feedsByShard[replica.getShard()];
    if (feed != null) {
      feed.updateTail(isServing(replica));
    }
  }

  @Override
  public void onStateReplaced(Replica replica) {
    ShardFeed feed = feedsByShard[replica.getShard()];
    if (feed != null) {
      feed.replaceTail();
    }
  }

  private boolean isServing(Replica replica) {
    return replica.isCurrent() && replica.isCaughtUp(maxLagMs);
  }

  private void handleFetch(Replica replica, Caller caller, WireReader input) {
    if (!checkServing(replica, caller)) {
      return;
    }
    FetchRequest request = FetchRequest.readFrom(input);
    StreamErrors.checkHistory(replica, request.position());
    startFetch(replica, caller, request, false);
  }

  private void startFetch(
      Replica replica, Caller caller, FetchRequest request, boolean hasReadIndex) {
    FetchOptions options = request.options();
    if (!options.group().isEmpty()
        && GroupPositions.isFenced(replica, options.group(), options.epoch())) {
      caller.fail(StreamErrors.createFencedError(replica.getShard(), options.epoch()));
    } else if (request.position().isInSnapshot()) {
      SnapshotFetch.start(replica, caller, request, history, views);
    } else if (!options.group().isEmpty()
        && !hasReadIndex
        && GroupPositions.getAppliedEpoch(replica, options.group()) < options.epoch()) {
      // A retention floor at which the group's former owner discarded its state may be unapplied.
      replica.awaitReadIndex(
          Waiter.of(() -> startFetch(replica, caller, request, true), caller::redirect));
    } else {
      new ChangeFetch(this, openFeed(replica), caller, request).run();
    }
  }

  private ShardFeed openFeed(Replica replica) {
    ShardFeed feed = feedsByShard[replica.getShard()];
    if (feed == null) {
      feed = new ShardFeed(replica, sharedState);
      feed.updateTail(true);
      feedsByShard[replica.getShard()] = feed;
      feeds.add(feed);
    }
    feed.recordRead();
    return feed;
  }

  private void removeFeed(ShardFeed feed) {
    feedsByShard[feed.getReplica().getShard()] = null;
    feeds.remove(feed);
    feed.close();
    historyCache.clear();
  }

  private void runTick() {
    for (ShardFeed feed : feeds) {
      feed.getReplica().getLoop().markActive();
      feed.updateTail(isServing(feed.getReplica()));
      feed.runWaitingFetches();
    }
    feeds.stream().filter(ShardFeed::isIdle).toList().forEach(this::removeFeed);
  }
}

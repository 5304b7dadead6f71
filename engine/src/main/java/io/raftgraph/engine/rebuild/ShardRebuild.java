package io.raftgraph.engine.rebuild;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.RebuildLog;
import io.raftgraph.graph.state.EdgeImage;
import io.raftgraph.graph.state.RebuildEvaluator;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.Versions;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a graph shard from one replica. Each step can be repeated after a crash:
 *
 * <ol>
 *   <li>Apply the whole log, and record the link positions. From now on, the retries of earlier
 *       requests are refused.
 *   <li>Choose the winners of the links with other lost shards. Give the unconfirmed changes that
 *       this shard wins new versions, deliver the confirmed mirrors ({@link OutboxDelivery}), and
 *       empty the outboxes. Once that is durable, other lost shards may copy from this one.
 *   <li>Delete the halves that their peer shards lack, and copy those that they have ({@link
 *       LinkCopy}).
 * </ol>
 */
final class ShardRebuild {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRebuild.class);

  /** Bounds the memory of the pages in transit. */
  private static final int MAX_CONCURRENT_COPIES = 16;

  private final RebuildLog log;
  private final ShardState state;
  private final Map<Integer, Integer> survivorsByShard;

  private final SortedMap<Integer, LinkCopy> copiesByPeer = new TreeMap<>();
  private final long startNs;
  private RebuildRecord.@Nullable Stage durableStage;

  /** See {@link Rebuilds#rebuildShard}. */
  ShardRebuild(RebuildLog log, Map<Integer, Integer> survivorsByShard) {
    this.log = log;
    this.state = log.getReplica().getState();
    this.survivorsByShard = survivorsByShard;

    listPeerShards()
        .forEach(
            peer ->
                copiesByPeer.put(
                    peer,
                    new LinkCopy(
                        log, peer, survivorsByShard.getOrDefault(peer, Topology.NO_NODE))));
    startNs = log.getReplica().getLoop().getNowNs();
  }

  /** Continues at the recorded stage, after {@link RebuildLog#startRebuild}. */
  void start(long firstUnconfirmedVersion, long retryTimeMs) {
    RebuildRecord last = RebuildRecord.read(state);
    if (last == null || last.epoch() != log.getEpoch()) {
      log.getEvaluator().getRebuildEvaluator().markEarlierRequests(retryTimeMs);
      RebuildRecord.create(state, log.getEpoch(), firstUnconfirmedVersion)
          .logStage(log.getEvaluator(), RebuildRecord.Stage.RENEWING);
      log.applyOpenEntry();
    }
    switch (getRecord().stage()) {
      case RENEWING -> log.syncEntries(this::startRenewal);
      case COPYING -> log.syncEntries(this::startCopies);
      case FINISHED -> log.finishRebuild(this::logCompletion);
    }
  }

  /** Returns whether this rebuild has durably reached {@code stage}, and runs it or a later one. */
  boolean hasReached(RebuildRecord.Stage stage) {
    return durableStage != null && durableStage.compareTo(stage) >= 0;
  }

  private RebuildRecord getRecord() {
    return requireNonNull(RebuildRecord.read(state));
  }

  /** An intact shard is not asked yet, because it would then refuse the outbox. */
  private void startRenewal() {
    durableStage = RebuildRecord.Stage.RENEWING;
    chooseWinners(
        copiesByPeer.values().stream()
            .filter(copy -> survivorsByShard.containsKey(copy.getPeerShard()))
            .toList(),
        () -> renewPage(RowPages.START));
  }

  private void renewPage(byte[] position) {
    long firstVersion = getRecord().firstUnconfirmedVersion();
    long endVersion = Versions.getOffset(log.getEpoch());
    List<Slice> vertices = new ArrayList<>();
    List<EdgeImage> outHalves = new ArrayList<>();
    byte[] nextPosition =
        RowPages.readPage(
            state,
            position,
            row -> row.version() >= firstVersion && row.version() < endVersion && isRenewable(row),
            row -> {
              if (row.isVertex()) {
                vertices.add(row.vertex().copy());
              } else {
                outHalves.add(EdgeImage.copyOf(row));
              }
            });
    RebuildEvaluator evaluator = log.getEvaluator().getRebuildEvaluator();
    vertices.forEach(evaluator::renewVertex);
    outHalves.forEach(evaluator::renewEdge);
    log.continueWith(
        nextPosition.length == 0 ? this::deliverOutboxes : () -> renewPage(nextPosition));
  }

  /** The winner of an edge decides its version. */
  private boolean isRenewable(RowCursor row) {
    if (row.isVertex()) {
      return true;
    }
    LinkCopy copy = copiesByPeer.get(state.getShardOf(row.neighbor()));
    return row.direction() == EdgeDirection.OUT
        && (copy == null || !copy.isCopied(EdgeDirection.OUT));
  }

  private void deliverOutboxes() {
    long lastConfirmedVersion = getRecord().firstUnconfirmedVersion() - 1;
    runForEach(
        listPeerShards()
            .filter(peer -> !survivorsByShard.containsKey(peer))
            .mapToObj(peer -> new OutboxDelivery(log, peer, lastConfirmedVersion))
            .toList(),
        MAX_CONCURRENT_COPIES,
        OutboxDelivery::deliverMirrors,
        this::emptyOutboxes);
  }

  private void emptyOutboxes() {
    RebuildEvaluator evaluator = log.getEvaluator().getRebuildEvaluator();
    listPeerShards()
        .forEach(
            peer ->
                evaluator.setLinkPositions(
                    peer, evaluator.getLastVersion(), evaluator.getReceivedVersion(peer)));
    getRecord().logStage(log.getEvaluator(), RebuildRecord.Stage.COPYING);
    log.syncEntries(this::startCopies);
  }

  private void startCopies() {
    durableStage = RebuildRecord.Stage.COPYING;
    chooseWinners(copiesByPeer.values(), () -> deleteOrphans(RowPages.START));
  }

  private void chooseWinners(Collection<LinkCopy> copies, Runnable onChosen) {
    List<RebuildRecord.LinkVersions> links = getRecord().links();
    runForEach(
        copies,
        Integer.MAX_VALUE,
        (copy, onDone) -> copy.chooseWinners(links.get(copy.getPeerShard()), onDone),
        onChosen);
  }

  private void deleteOrphans(byte[] position) {
    Map<LinkCopy, List<EdgeImage>> halvesByCopy = new LinkedHashMap<>();
    byte[] nextPosition =
        RowPages.readPage(
            state,
            position,
            row -> !row.isVertex(),
            row -> {
              LinkCopy copy = copiesByPeer.get(state.getShardOf(row.neighbor()));
              if (copy != null && copy.isCopied(row.direction())) {
                halvesByCopy
                    .computeIfAbsent(copy, _ -> new ArrayList<>())
                    .add(EdgeImage.copyOf(row));
              }
            });
    Runnable next = nextPosition.length == 0 ? this::copyHalves : () -> deleteOrphans(nextPosition);
    runForEach(
        halvesByCopy.entrySet(),
        Integer.MAX_VALUE,
        (entry, onDone) -> entry.getKey().deleteOrphans(entry.getValue(), onDone),
        () -> log.continueWith(next));
  }

  private void copyHalves() {
    runForEach(
        copiesByPeer.values(),
        MAX_CONCURRENT_COPIES,
        LinkCopy::copyHalves,
        () -> {
          getRecord().logStage(log.getEvaluator(), RebuildRecord.Stage.FINISHED);
          log.finishRebuild(this::logCompletion);
        });
  }

  private void logCompletion() {
    LOG.warn(
        "Rebuilt shard {} in {} ms; {} edge halves differed from their other shards",
        state.getShard(),
        TimeUnit.NANOSECONDS.toMillis(log.getReplica().getLoop().getNowNs() - startNs),
        copiesByPeer.values().stream().mapToLong(LinkCopy::getChangedHalfCount).sum());
  }

  private IntStream listPeerShards() {
    return IntStream.range(0, state.getShardCount()).filter(shard -> shard != state.getShard());
  }

  /**
   * Runs {@code onAllDone} once {@code task} has run its callback, in a later cycle, for every
   * item.
   */
  private static <T> void runForEach(
      Collection<T> items, int maxConcurrency, BiConsumer<T, Runnable> task, Runnable onAllDone) {
    Iterator<T> iterator = items.iterator();
    Runnable runNext =
        new Runnable() {
          private int activeCount = Math.clamp(items.size(), 1, maxConcurrency);

          @Override
          public void run() {
            if (iterator.hasNext()) {
              task.accept(iterator.next(), this);
            } else if (--activeCount == 0) {
              onAllDone.run();
            }
          }
        };
    for (int count = Math.clamp(items.size(), 1, maxConcurrency); count > 0; count--) {
      runNext.run();
    }
  }
}

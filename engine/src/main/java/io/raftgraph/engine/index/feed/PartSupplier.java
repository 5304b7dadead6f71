package io.raftgraph.engine.index.feed;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.clock.UptimeClock;
import io.raftgraph.engine.index.coverage.PartCoverage;
import io.raftgraph.engine.index.message.LogRequest;
import io.raftgraph.engine.index.message.PartPosition;
import io.raftgraph.engine.index.message.SnapshotPage;
import io.raftgraph.engine.index.message.SnapshotRequest;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.index.PartLoader;
import io.raftgraph.index.PartWriter;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does for one shard what reports cannot: builds its part from a checkpoint file or a snapshot,
 * fetches the log that follows, and discards a part that is obsolete. At most one of these
 * transfers runs at a time. Owned by the shard's loop, except where noted.
 */
final class PartSupplier {
  private static final Logger LOG = LoggerFactory.getLogger(PartSupplier.class);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long FAILURE_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  /**
   * After this time without coverage, the voters that the part knows may all have been replaced. It
   * exceeds the interval of an idle node's rounds.
   */
  private static final long STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1500);

  /**
   * The least time that a new part gets to become current. The file of an unchanged shard is not
   * rewritten, so its uptime may be older than any erasure timeout.
   */
  private static final long CATCH_UP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final EngineLoop loop;
  private final PageFetcher fetcher;
  private final UptimeClock uptime;
  private final LiveIndex live;
  private final ShardPart part;
  private final PartFile file;
  private final int shard;
  private final AtomicBoolean isFetchRequested = new AtomicBoolean();

  /** Whether the last attempt found no replica with anything newer. Any thread reads it. */
  private volatile boolean isSourceMissing;

  private volatile boolean isFetchingBacklog;
  private volatile long updateUptimeMs;
  private int minEpoch;
  private boolean hasSearchedFile;
  private boolean hasReadFile;
  private boolean isTransferring;

  /** Whether the part was discarded during the present transfer, whose result is then void. */
  private boolean isTransferObsolete;

  private long retryTimeNs;
  private long installTimeNs;
  private Runnable onTransferEnded = () -> {};

  PartSupplier(
      EngineLoop loop,
      PageFetcher fetcher,
      UptimeClock uptime,
      LiveIndex live,
      ShardPart part,
      PartFile file) {
    this.loop = loop;
    this.fetcher = fetcher;
    this.uptime = uptime;
    this.live = live;
    this.part = part;
    this.file = file;
    this.shard = part.getShard();
  }

  ShardPart getPart() {
    return part;
  }

  boolean isSourceMissing() {
    return isSourceMissing;
  }

  /**
   * Returns whether a log page is being fetched that follows a full one. Reports would then only
   * repeat its entries. Thread-safe.
   */
  boolean isFetchingBacklog() {
    return isFetchingBacklog;
  }

  /**
   * Returns the uptime at which the part was last current, or last got data from a replica. Unlike
   * monotonic time, uptime continues after a restart. Thread-safe.
   */
  long getUpdateUptimeMs() {
    return updateUptimeMs;
  }

  /** Must precede the first build. A shard without a file then need not wait for others' loads. */
  void findFile(Runnable onEnded) {
    Consumer<Boolean> onResult =
        mayExist -> {
          hasSearchedFile = true;
          if (!mayExist) {
            hasReadFile = true;
            // A crash may have left a temporary file.
            file.markObsolete();
          }
          onEnded.run();
        };
    loop.runInBackground(Platform.Pool.IO, file::exists, onResult, _ -> onResult.accept(true));
  }

  boolean needsBuild() {
    return hasSearchedFile
        && part.getState() == null
        && !isTransferring
        && loop.getNowNs() >= retryTimeNs;
  }

  /** Returns whether the next build loads the file, instead of copying a snapshot. */
  boolean hasUnreadFile() {
    return !hasReadFile;
  }

  /** Discards the part if a recovery plan has rebuilt the shard since it was built. */
  void checkEpoch() {
    int epoch = RecoveryPlans.getLastPlanOf(loop.getTopology().getClusterMap(), shard).getEpoch();
    if (epoch != minEpoch) {
      minEpoch = epoch;
      if (hasReadFile) {
        discardPart("the shard is rebuilt");
      }
    }
  }

  /** A part that is out of date for {@code erasureTimeoutNs} may hold data that must be gone. */
  void checkProgress(long erasureTimeoutNs) {
    PartCoverage state = part.getState();
    if (state == null) {
      return;
    }
    long nowNs = loop.getNowNs();
    if (state.getCoveredRound() > 0 && nowNs - state.getCoveredRound() <= STALL_TIMEOUT_NS) {
      isSourceMissing = false;
      updateUptimeMs = uptime.getTimeMs();
    } else if (TimeUnit.MILLISECONDS.toNanos(uptime.getAgeMs(updateUptimeMs)) > erasureTimeoutNs
        && nowNs - installTimeNs > CATCH_UP_TIMEOUT_NS) {
      discardPart("it has been out of date for the retention time");
    } else if (nowNs >= retryTimeNs && !isTransferring) {
      // Silent replicas fail the call only after the index would have stopped being ready.
      isSourceMissing |= nowNs - installTimeNs > STALL_TIMEOUT_NS;
      startFetch(Topology.NO_NODE);
    }
  }

  /** Fetches what the reports of {@code nodeId} have omitted. Thread-safe. */
  void requestFetch(int nodeId) {
    if (isFetchRequested.compareAndSet(false, true)) {
      loop.execute(
          () -> {
            isFetchRequested.set(false);
            startFetch(nodeId);
          });
    }
  }

  /** Builds the part again, because applying a report has failed. Thread-safe. */
  void reportFailure(RuntimeException failure) {
    loop.execute(
        () -> {
          if (live.isFed()) {
            discardFailedPart(failure);
          }
        });
  }

  /** Requires {@link #needsBuild}. */
  void startBuild(Runnable onEnded) {
    beginTransfer(onEnded);
    PartWriter writer = part.createWriter();
    if (hasReadFile) {
      copySnapshotPage(writer, new PartLoader(writer), null, Topology.NO_NODE);
      return;
    }
    hasReadFile = true;
    int fileEpoch = minEpoch;
    runStep(
        writer,
        Platform.Pool.BULK,
        () -> Optional.ofNullable(file.load(writer, fileEpoch)),
        metadata -> {
          if (metadata.isPresent()) {
            // The node may have lost its last uptime with a crash.
            updateUptimeMs = Math.min(metadata.get().updateUptimeMs(), uptime.getTimeMs());
            live.getCounters().checkpointLoads().increment();
            completeBuild(writer, metadata.get().position());
          } else {
            file.markObsolete();
            abortTransfer(writer);
          }
        });
  }

  private void copySnapshotPage(
      PartWriter writer, PartLoader loader, @Nullable SnapshotPage previous, int firstNode) {
    SnapshotRequest request =
        new SnapshotRequest(
            live.getLayout().getSchema(),
            minEpoch,
            previous == null ? 0 : previous.position().index(),
            previous == null ? new byte[0] : previous.nextRowPosition());
    callReplica(
        firstNode,
        MessageType.READ_INDEX_SNAPSHOT,
        request::writeTo,
        (sourceNode, reply) ->
            runStep(
                writer,
                Platform.Pool.MAINTENANCE,
                () -> PageApplier.loadSnapshotPage(reply, loader),
                page -> {
                  if (page.isLast()) {
                    live.getCounters().snapshotCopies().increment();
                    updateUptimeMs = uptime.getTimeMs();
                    completeBuild(writer, page.position());
                  } else {
                    copySnapshotPage(writer, loader, page, sourceNode);
                  }
                }),
        _ -> abortTransfer(writer));
  }

  private void completeBuild(PartWriter writer, PartPosition position) {
    installWriter(writer, position);
    live.requestNextRound();
    startFetch(Topology.NO_NODE);
  }

  private void startFetch(int firstNode) {
    PartCoverage state = part.getState();
    if (isTransferring || state == null || !live.isFed()) {
      return;
    }
    beginTransfer(() -> {});
    PartPosition position = state.getPosition();
    callReplica(
        firstNode,
        MessageType.READ_INDEX_LOG,
        new LogRequest(
                live.getLayout().getSchema(),
                minEpoch,
                position.index(),
                position.term(),
                loop.getNode().getIndexNodes().isOwnIndexReady())
            ::writeTo,
        this::applyLogPage,
        code -> {
          PartCoverage current = part.getState();
          if (code == LogRequest.NEEDS_SNAPSHOT
              && current != null
              && current.getPosition().index() == position.index()) {
            discardPart("the log that follows it is gone, or larger than the snapshot");
          }
          endTransfer();
        });
  }

  private void applyLogPage(int sourceNode, byte[] reply) {
    // An idle node would measure the remaining lag only once a second.
    loop.markActive();
    PartWriter writer = part.takeWriter();
    PartPosition start = requireNonNull(part.getState()).getPosition();
    runStep(
        writer,
        Platform.Pool.MAINTENANCE,
        () -> PageApplier.applyLogPage(reply, start, writer),
        result -> {
          PartPosition position = result.position();
          if (position == null) {
            discardPart("the shard has another history");
            abortTransfer(writer);
            return;
          }
          updateUptimeMs = uptime.getTimeMs();
          part.addUnsavedBytes(result.appliedBytes());
          installWriter(writer, position);
          if (result.hasMore()) {
            startFetch(sourceNode);
            isFetchingBacklog = isTransferring;
          } else {
            live.requestNextRound();
          }
        });
  }

  /** Calls {@code onFailure} also if the transfer has become obsolete. */
  private void callReplica(
      int firstNode,
      MessageType type,
      Consumer<WireWriter> request,
      BiConsumer<Integer, byte[]> onReply,
      Consumer<ErrorCode> onFailure) {
    fetcher.fetchPage(
        firstNode,
        new PageFetcher.Request(
            shard,
            type,
            request,
            this::canContinue,
            (sourceNode, reply) -> {
              isSourceMissing = false;
              live.getCounters().fetchedBytes().increment(reply.remaining());
              if (canContinue()) {
                onReply.accept(sourceNode, reply.readRaw(reply.remaining()));
              } else {
                onFailure.accept(ErrorCode.UNAVAILABLE);
              }
            },
            code -> {
              if (canContinue()) {
                // A part that has just caught up still awaits its first reports.
                isSourceMissing =
                    code != LogRequest.NEEDS_SNAPSHOT
                        && loop.getNowNs() - installTimeNs > STALL_TIMEOUT_NS;
              }
              retryTimeNs = Math.max(retryTimeNs, loop.getNowNs() + RETRY_DELAY_NS);
              onFailure.accept(canContinue() ? code : ErrorCode.UNAVAILABLE);
            }));
  }

  /** Runs {@code step}, which uses {@code writer}, in the background. */
  private <T> void runStep(
      PartWriter writer, Platform.Pool pool, Callable<T> step, Consumer<T> onSuccess) {
    live.retain();
    loop.runInBackground(
        pool,
        step,
        result -> {
          if (canContinue()) {
            onSuccess.accept(result);
          } else {
            abortTransfer(writer);
          }
          live.release();
        },
        failure -> {
          discardFailedPart(failure);
          abortTransfer(writer);
          live.release();
        });
  }

  private boolean canContinue() {
    return !isTransferObsolete && live.isFed();
  }

  private void beginTransfer(Runnable onEnded) {
    isTransferring = true;
    isTransferObsolete = false;
    onTransferEnded = onEnded;
  }

  private void installWriter(PartWriter writer, PartPosition position) {
    part.installWriter(writer, position, minEpoch);
    installTimeNs = loop.getNowNs();
    live.notifyProgress();
    endTransfer();
  }

  private void abortTransfer(PartWriter writer) {
    // The memory of an index that is no longer fed is freed as a whole, perhaps already.
    if (live.isFed()) {
      part.dropWriter(writer);
    }
    endTransfer();
  }

  private void endTransfer() {
    isTransferring = false;
    isFetchingBacklog = false;
    loop.runAtCycleEnd(onTransferEnded);
  }

  private void discardFailedPart(Exception failure) {
    loop.getNode().getFailures().recordFailure("the index of shard " + shard, failure);
    retryTimeNs = loop.getNowNs() + FAILURE_DELAY_NS;
    discardPart("applying to it failed");
  }

  private void discardPart(String reason) {
    if (part.getState() != null) {
      LOG.info("Discarded the traversal index of shard {}, because {}", shard, reason);
    }
    isTransferObsolete = true;
    part.discard();
    file.markObsolete();
  }
}

package io.raftgraph.engine.index.source;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.index.message.LogRequest;
import io.raftgraph.engine.index.message.PageCodec;
import io.raftgraph.engine.index.message.SnapshotRequest;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRange;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Answers the calls of index nodes for pages of logs and snapshots, in the background. The log is
 * not pinned between pages: an index whose next entries disappear starts again. Owned by one loop.
 */
public final class HistoryHandler {
  /** A build has an eighth of the rate under live load, and regains that much in this time. */
  private static final Duration RATE_GROWTH_PERIOD = Duration.ofSeconds(30);

  private final EngineLoop loop;
  private final FeedSource source;
  private final int pageBytes;
  private final PageReader pages;
  private final CopiedSnapshots snapshots;

  /** Live reads may wait for the log pages of a ready index, so these do not yield to them. */
  private final BackgroundQueue urgentQueue;

  private final BackgroundQueue buildQueue;
  private IndexLayout layout = IndexLayout.EMPTY;

  private HistoryHandler(
      EngineLoop loop,
      Replicas replicas,
      FeedSource source,
      BackgroundQueue urgentQueue,
      BackgroundQueue buildQueue,
      int pageBytes) {
    this.loop = loop;
    this.source = source;
    this.urgentQueue = urgentQueue;
    this.buildQueue = buildQueue;
    this.pageBytes = pageBytes;
    pages = new PageReader(pageBytes);
    snapshots = new CopiedSnapshots(loop, replicas);
  }

  /** All loops share {@code bytesPerSecond}, because the requested shards are spread unevenly. */
  public static void install(
      Node node,
      NodeReplicas replicas,
      FeedSource source,
      BackgroundScheduler scheduler,
      long bytesPerSecond,
      int pageBytes) {
    BackgroundQueue urgentQueue =
        scheduler.createQueue(BackgroundScheduler.Priority.REPAIR, bytesPerSecond);
    BackgroundQueue buildQueue =
        scheduler.createQueue(BackgroundScheduler.Priority.CATCH_UP, bytesPerSecond);
    buildQueue.setRateGrowth(RATE_GROWTH_PERIOD, bytesPerSecond);
    for (EngineLoop loop : node.getLoops()) {
      Replicas loopReplicas = replicas.get(loop);
      HistoryHandler handler =
          new HistoryHandler(loop, loopReplicas, source, urgentQueue, buildQueue, pageBytes);
      loopReplicas.registerCallHandler(MessageType.READ_INDEX_LOG, handler::onLogRequest);
      loopReplicas.registerCallHandler(MessageType.READ_INDEX_SNAPSHOT, handler::onSnapshotRequest);
    }
  }

  private void onLogRequest(Replica replica, Caller caller, WireReader body) {
    LogRequest request = LogRequest.readFrom(body);
    // The index may have a layout from before this node's start, which its probes cannot send.
    source.addLayout(compileLayout(request.layout()));
    Read read = new Read(replica, caller, request.isUrgent() ? urgentQueue : buildQueue);
    read.submit(request.minEpoch(), () -> readLog(read, replica, request));
  }

  private void onSnapshotRequest(Replica replica, Caller caller, WireReader body) {
    SnapshotRequest request = SnapshotRequest.readFrom(body);
    Read read = new Read(replica, caller, buildQueue);
    read.submit(request.minEpoch(), () -> readSnapshot(read, replica, request));
  }

  private void readLog(Read read, Replica replica, LogRequest request) {
    long appliedIndex = replica.getAppliedIndex();
    if (appliedIndex <= request.index()) {
      // A later term at no later index is another history, as on a sole replica's restored disk.
      boolean isDiverged = replica.getAppliedState().getTerm() > request.term();
      read.refuse(isDiverged ? LogRequest.NEEDS_SNAPSHOT : ErrorCode.REPLICA_TOO_STALE);
    } else if (isSnapshotCheaper(replica, request.index())) {
      read.refuse(LogRequest.NEEDS_SNAPSHOT);
    } else {
      SegmentLog log = replica.getLog();
      IndexLayout requested = compileLayout(request.layout());
      Runnable yieldCpu =
          request.isUrgent() ? () -> {} : loop.getNode().getPlatform()::yieldBackgroundTask;
      read.run(
          () -> pages.readEntries(log, requested, request.index(), appliedIndex, yieldCpu),
          _ -> {});
    }
  }

  /**
   * A byte of either costs about the same. Only whole segments count, so a short lag never does.
   */
  private static boolean isSnapshotCheaper(Replica replica, long previousIndex) {
    long snapshotIndex = replica.getAppliedState().getSnapshotId().index();
    return snapshotIndex > previousIndex
        && replica.getLog().getSegmentRanges().stream()
                .filter(
                    range ->
                        range.start().index() >= previousIndex
                            && range.end().index() < snapshotIndex)
                .mapToLong(SegmentRange::getSizeBytes)
                .sum()
            > replica.getState().getGraph().getSnapshotBytes();
  }

  private void readSnapshot(Read read, Replica replica, SnapshotRequest request) {
    int nodeId = read.caller.getNodeId();
    CopiedSnapshots.Copy copy =
        request.rowPosition().length == 0
            ? snapshots.startCopy(replica, nodeId)
            : snapshots.continueCopy(replica, nodeId, request.snapshotIndex());
    if (copy == null) {
      read.refuse(SnapshotRequest.SNAPSHOT_REPLACED);
      return;
    }
    IndexLayout requested = compileLayout(request.layout());
    Snapshot snapshot = copy.snapshot().retain();
    read.run(
        () -> pages.readRows(snapshot, copy.id(), requested, request.rowPosition()),
        readBytes -> {
          snapshot.release();
          if (readBytes < pageBytes) {
            snapshots.endCopy(copy);
          }
        });
  }

  private IndexLayout compileLayout(Schema schema) {
    if (!layout.getSchema().equals(schema)) {
      layout = new IndexLayout(schema);
    }
    return layout;
  }

  /**
   * One attempt of a call, which is one task of a queue. It counts as a whole page until its size
   * is known.
   */
  private final class Read {
    private final Replica replica;
    private final Caller caller;
    private final BackgroundQueue queue;

    Read(Replica replica, Caller caller, BackgroundQueue queue) {
      this.replica = replica;
      this.caller = caller;
      this.queue = queue;
    }

    /** {@code task} must end with {@link #refuse} or {@link #run}. */
    void submit(int minEpoch, Runnable task) {
      queue.submitCall(
          loop,
          pageBytes,
          caller,
          () -> {
            if (replica.isCurrent()
                && !replica.getRaft().isRepairing()
                && HistoryEpochs.getEpoch(replica.getAppliedState().getTerm()) >= minEpoch) {
              task.run();
            } else {
              caller.redirect();
              queue.correctTaskBytes(loop, pageBytes, 0);
            }
          });
    }

    /** {@code onEnded} gets the page's cost, or 0 after a failure. */
    void run(Supplier<PageReader.Page> readPage, LongConsumer onEnded) {
      boolean isRemote =
          !loop.getTopology().listNodesOnHostOf(loop.getNodeId()).contains(caller.getNodeId());
      replica
          .getFileTasks()
          .runInPool(
              queue.equals(buildQueue) ? Platform.Pool.INDEX_BUILD : Platform.Pool.MAINTENANCE,
              () -> {
                PageReader.Page page = readPage.get();
                return new PageReader.Page(
                    PageCodec.encodePage(page.content(), isRemote), page.readBytes());
              },
              reply -> {
                onEnded.accept(reply.readBytes());
                caller.reply().writeRaw(reply.content().array(), 0, reply.content().size());
                queue.correctTaskBytes(loop, pageBytes, reply.readBytes());
              },
              failure -> {
                onEnded.accept(0);
                // Damage counts as a missing range, because a snapshot may be all that is left.
                refuse(
                    failure instanceof RaftGraphException || failure instanceof CorruptFileException
                        ? LogRequest.NEEDS_SNAPSHOT
                        : ErrorCode.UNAVAILABLE);
              });
    }

    /** The call fails with {@code code} unless another replica answers it. */
    void refuse(ErrorCode code) {
      caller.redirect(Errors.createDetail(code, "the replica cannot send the requested page"));
      queue.correctTaskBytes(loop, pageBytes, 0);
    }
  }
}

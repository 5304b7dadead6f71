package io.raftgraph.engine.index.source;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.index.message.EntryRun;
import io.raftgraph.engine.index.message.LogRequest;
import io.raftgraph.engine.index.message.PartPosition;
import io.raftgraph.engine.index.message.ProjectedChanges;
import io.raftgraph.engine.index.message.SnapshotPage;
import io.raftgraph.engine.index.message.SnapshotRequest;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.AppliedState;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * Reads segments and snapshots for index nodes, one page at a time and in the background. Nothing
 * is pinned between pages: an index whose snapshot or log disappears starts again. Owned by one
 * loop.
 */
final class HistoryHandler {
  /** What a vertex that the layout omits counts against the page size. */
  private static final int SKIPPED_ROW_BYTES = 32;

  private final EngineLoop loop;
  private final BackgroundQueue queue;
  private final int pageBytes;
  private IndexLayout layout = IndexLayout.EMPTY;

  private HistoryHandler(EngineLoop loop, BackgroundQueue queue, int pageBytes) {
    this.loop = loop;
    this.queue = queue;
    this.pageBytes = pageBytes;
  }

  /** {@code queue} is serial. */
  static void install(EngineLoop loop, Replicas replicas, BackgroundQueue queue, int pageBytes) {
    HistoryHandler handler = new HistoryHandler(loop, queue, pageBytes);
    replicas.registerCallHandler(
        MessageType.READ_INDEX_LOG,
        (replica, caller, body) -> {
          LogRequest request = LogRequest.readFrom(body);
          handler.submitRead(
              replica, caller, request.minEpoch(), () -> handler.readLog(replica, caller, request));
        });
    replicas.registerCallHandler(
        MessageType.READ_INDEX_SNAPSHOT,
        (replica, caller, body) -> {
          SnapshotRequest request = SnapshotRequest.readFrom(body);
          handler.submitRead(
              replica,
              caller,
              request.minEpoch(),
              () -> handler.readSnapshot(replica, caller, request));
        });
  }

  /** {@code read} must end with {@link #refuseRead} or {@link #runRead}. */
  private void submitRead(Replica replica, Caller caller, int minEpoch, Runnable read) {
    queue.submitTask(
        loop,
        0,
        () -> {
          if (replica.isCurrent()
              && !replica.getRaft().isRepairing()
              && HistoryEpochs.getEpoch(replica.getAppliedState().getTerm()) >= minEpoch) {
            read.run();
          } else {
            caller.redirect();
            queue.finishTask(loop);
          }
        });
  }

  private void readLog(Replica replica, Caller caller, LogRequest request) {
    SegmentLog log = replica.getLog();
    long appliedIndex = replica.getAppliedIndex();
    if (appliedIndex <= request.index()) {
      // A later term at no later index is another history, as on a sole replica's restored disk.
      boolean isDiverged = replica.getAppliedState().getTerm() > request.term();
      refuseRead(caller, isDiverged ? LogRequest.NEEDS_SNAPSHOT : ErrorCode.REPLICA_TOO_STALE);
      return;
    }
    IndexLayout requestedLayout = compileLayout(request.layout());
    runRead(
        replica,
        caller,
        () -> projectEntries(log, requestedLayout, request.index(), appliedIndex),
        () -> {});
  }

  /** Blocks. */
  private WireWriter projectEntries(
      SegmentLog log, IndexLayout requestedLayout, long previousIndex, long lastIndex) {
    LogPosition start = log.getStart();
    List<LogEntry> entries = log.readEntries(previousIndex + 1, lastIndex, pageBytes);
    List<LogEntry> previous =
        start.index() == previousIndex
            ? List.of()
            : log.readEntries(previousIndex, previousIndex, 1);
    if (entries.isEmpty() || (previous.isEmpty() && start.index() != previousIndex)) {
      throw new RaftGraphException(
          LogRequest.NEEDS_SNAPSHOT, "the log lacks the entry after " + previousIndex);
    }
    WireWriter reply = new WireWriter().writeBoolean(entries.getLast().index() < lastIndex);
    EntryRun.writeHeader(
        previousIndex, previous.isEmpty() ? start.term() : previous.getFirst().term(), reply);
    ProjectedChanges changes = new ProjectedChanges();
    for (LogEntry entry : entries) {
      EntryRun.writeEntry(
          requestedLayout,
          new Entry(entry.index(), entry.term(), entry.type(), entry.payload()),
          changes,
          reply);
    }
    queue.chargeBytes(entries.stream().mapToLong(entry -> entry.payload().length).sum());
    return reply;
  }

  private void readSnapshot(Replica replica, Caller caller, SnapshotRequest request) {
    SnapshotId id = replica.getAppliedState().getSnapshotId();
    if (request.rowPosition().length > 0 && id.index() != request.snapshotIndex()) {
      refuseRead(caller, SnapshotRequest.SNAPSHOT_REPLACED);
      return;
    }
    IndexLayout requestedLayout = compileLayout(request.layout());
    Snapshot snapshot = replica.getState().getGraph().getSnapshot().retain();
    runRead(
        replica,
        caller,
        () -> projectRows(snapshot, id, requestedLayout, request.rowPosition()),
        snapshot::release);
  }

  /** Blocks. */
  private WireWriter projectRows(
      Snapshot snapshot, SnapshotId id, IndexLayout requestedLayout, byte[] rowPosition) {
    RowCursor rows =
        new RowCursor(
            snapshot,
            rowPosition,
            list ->
                ProjectedChanges.findEdgeLabel(requestedLayout, list.label(), list.direction())
                    != null);
    ProjectedChanges changes = new ProjectedChanges();
    WireWriter output = new WireWriter();
    int byteCount = 0;
    while (byteCount < pageBytes && rows.next()) {
      int start = output.size();
      changes.writeRow(requestedLayout, rows, output);
      byteCount += Math.max(SKIPPED_ROW_BYTES, output.size() - start);
    }
    queue.chargeBytes(byteCount);
    Configuration configuration =
        id.index() == 0 ? Configuration.EMPTY : AppliedState.readConfiguration(snapshot);
    WireWriter reply = new WireWriter(output.size());
    new SnapshotPage(
            new PartPosition(id.index(), id.term(), configuration),
            byteCount < pageBytes ? new byte[0] : rows.getPosition(),
            output.toByteArray())
        .writeTo(reply);
    return reply;
  }

  private void runRead(Replica replica, Caller caller, Callable<WireWriter> read, Runnable onEnd) {
    replica
        .getFileTasks()
        .run(
            read,
            reply -> {
              onEnd.run();
              caller.reply().writeRaw(reply.array(), 0, reply.size());
              queue.finishTask(loop);
            },
            failure -> {
              onEnd.run();
              // Damage counts as a missing range, because a snapshot may be all that is left.
              refuseRead(
                  caller,
                  failure instanceof RaftGraphException || failure instanceof CorruptFileException
                      ? LogRequest.NEEDS_SNAPSHOT
                      : ErrorCode.UNAVAILABLE);
            });
  }

  /** The call fails with {@code code} unless another replica answers it. */
  private void refuseRead(Caller caller, ErrorCode code) {
    caller.redirect(Errors.createDetail(code, "the replica cannot send the requested page"));
    queue.finishTask(loop);
  }

  private IndexLayout compileLayout(Schema schema) {
    if (!layout.getSchema().equals(schema)) {
      layout = new IndexLayout(schema);
    }
    return layout;
  }
}

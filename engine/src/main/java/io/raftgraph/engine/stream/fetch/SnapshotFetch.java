package io.raftgraph.engine.stream.fetch;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.stream.SnapshotCursor;
import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.engine.stream.position.GroupPositions;
import io.raftgraph.engine.stream.snapshot.SnapshotPin;
import io.raftgraph.engine.stream.snapshot.SnapshotView;
import io.raftgraph.engine.stream.snapshot.SnapshotViews;
import io.raftgraph.graph.store.GraphView;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One fetch of snapshot rows on a replica. A reply without rows whose position has left the
 * snapshot marks the snapshot's end.
 */
final class SnapshotFetch implements HistoryReader.Read {

  /** What a row that the filter drops counts against the budget. */
  private static final int SKIPPED_ROW_BYTES = 32;

  private final EngineLoop loop;
  private final Caller caller;
  private final FetchRequest request;
  private final FetchOptions options;
  private final SnapshotCursor start;
  private final SnapshotView view;
  private final Runnable onDamage;
  private final GraphView graph;
  private final WireWriter output = new WireWriter();
  private ResumeToken position;

  private SnapshotFetch(
      EngineLoop loop, Caller caller, FetchRequest request, SnapshotView view, Runnable onDamage) {
    this.onDamage = onDamage;
    this.loop = loop;
    this.caller = caller;
    this.request = request;
    this.options = request.options();
    this.position = request.position();
    this.start = SnapshotCursor.decode(position);
    this.view = view;
    this.graph = view.retain();
  }

  static void start(
      Replica replica,
      Caller caller,
      FetchRequest request,
      HistoryReader history,
      SnapshotViews views) {
    // The pin decides even if another pin keeps the view, so that all replicas give one answer.
    String pinKey = SnapshotPin.createKey(SnapshotCursor.decode(request.position()).pinId());
    BooleanSupplier lacksPin =
        () ->
            replica.getAppliedIndex() >= request.position().index()
                && replica.getState().getSystemValue(pinKey) == null;
    FetchOptions options = request.options();
    if (!lacksPin.getAsBoolean()
        && GroupPositions.getAppliedEpoch(replica, options.group()) >= options.epoch()) {
      readRows(replica, caller, request, history, views);
      return;
    }
    // The pin may be unapplied, and so may an expiry that a group's former owner has seen.
    replica.awaitReadIndex(
        Waiter.of(
            () -> {
              if (replica.getHistoryId() != request.position().historyId()) {
                redirectFetch(replica, caller);
              } else if (!options.group().isEmpty()
                  && GroupPositions.isFenced(replica, options.group(), options.epoch())) {
                caller.fail(StreamErrors.createFencedError(replica.getShard(), options.epoch()));
              } else if (lacksPin.getAsBoolean()) {
                caller.fail(
                    StreamErrors.createExpiredError(
                        "the snapshot of token", PositionFinder.getEarliest(replica)));
              } else {
                readRows(replica, caller, request, history, views);
              }
            },
            () -> redirectFetch(replica, caller)));
  }

  private static void readRows(
      Replica replica,
      Caller caller,
      FetchRequest request,
      HistoryReader history,
      SnapshotViews views) {
    ResumeToken snapshotPosition = request.position().withSnapshotCursor(null);
    SnapshotView view = views.getViews(replica).get(snapshotPosition.index());
    if (view != null) {
      // A view that survived a rebuild has the former history id, but the same entries.
      if (view.getPosition().term() != snapshotPosition.term()
          || view.getPosition().sequence() != snapshotPosition.sequence()) {
        caller.fail(SnapshotCursor.createInvalidError().getDetail());
        return;
      }
      if (!request.options().isProbe()) {
        views.getReads().recordRead(replica.getShard(), SnapshotPin.getId(request.position()));
      }
      history.submitSnapshotRead(
          new SnapshotFetch(
              replica.getLoop(), caller, request, view, () -> views.discardView(replica, view)));
    } else {
      redirectFetch(replica, caller);
    }
  }

  private static void redirectFetch(Replica replica, Caller caller) {
    caller.redirect(
        StreamErrors.createUnavailableError(replica.getShard(), "holds the snapshot of token"));
  }

  @Override
  public int readBytes(int maxBytes) {
    RowCursor rows = openRows();
    int limitBytes = Math.min(maxBytes, options.maxBytes());
    int skippedBytes = 0;
    long rowCount = start.rowCount();
    byte[] rowPosition = start.rowPosition().toByteArray();
    while (output.size() + skippedBytes < limitBytes && rows.next()) {
      rowCount++;
      Change.Operation operation = SnapshotRows.getOperation(rows);
      Slice label = rows.isVertex() ? VertexIds.getLabel(rows.vertex(), new Slice()) : rows.label();
      rowPosition = rows.getPosition();
      if (options.filter().matches(operation.getNumber(), label)) {
        writeRow(rows, options.hasRowTokens() ? createPosition(rowCount, rowPosition) : null);
      } else {
        skippedBytes += SKIPPED_ROW_BYTES;
      }
    }
    position =
        rowCount == start.rowCount()
            ? position.withSnapshotCursor(null)
            : createPosition(rowCount, rowPosition);
    return output.size() + skippedBytes;
  }

  @Override
  public void onDone(@Nullable Exception failure) {
    view.release();
    if (failure == null) {
      new FetchReply(
              position, position.index() + 1, FetchReply.Progress.BEHIND, new Slice().wrap(output))
          .sendTo(caller, request, loop.getNodeId());
    } else if (failure instanceof RaftGraphException refusal) {
      caller.fail(refusal.getDetail());
    } else {
      if (failure instanceof CorruptFileException) {
        onDamage.run();
      }
      caller.redirect(StreamErrors.recordScanFailure(loop, position.shard(), failure));
    }
  }

  private RowCursor openRows() {
    try {
      return new RowCursor(graph, start.rowPosition().toByteArray());
    } catch (MalformedDataException e) {
      throw SnapshotCursor.createInvalidError();
    }
  }

  private ResumeToken createPosition(long rowCount, byte[] rowPosition) {
    return new SnapshotCursor(start.pinId(), rowCount, ByteString.copyFrom(rowPosition))
        .applyTo(position);
  }

  private void writeRow(RowCursor row, @Nullable ResumeToken token) {
    int rowStart = output.beginDelimitedField(StreamBatch.ROWS_FIELD_NUMBER);
    SnapshotRows.writeFields(row, output);
    if (token != null) {
      output.writeDelimitedTag(SnapshotRow.TOKEN_FIELD_NUMBER).writeString(token.encode());
    }
    output.endDelimited(rowStart);
  }
}

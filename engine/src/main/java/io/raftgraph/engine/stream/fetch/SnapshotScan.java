package io.raftgraph.engine.stream.fetch;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.stream.ChangeFilter;
import io.raftgraph.engine.stream.SnapshotCursor;
import io.raftgraph.engine.stream.snapshot.SnapshotView;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Everything that decides the rows of one batch of a snapshot, so equal scans have equal results.
 *
 * @param startRowPosition the argument for a {@link RowCursor}
 * @param startToken the token from which those of the rows derive; null if rows have no tokens
 */
record SnapshotScan(
    SnapshotView view,
    ByteString startRowPosition,
    ChangeFilter filter,
    int maxBytes,
    @Nullable ResumeToken startToken) {

  /**
   * The rows that the filter selects, as fields of a {@code StreamBatch}.
   *
   * @param rowCount includes the rows that the filter drops, and is 0 at the end of the snapshot
   */
  record Result(WireWriter rows, long rowCount, ByteString endRowPosition, int scannedBytes) {
    /** Returns the position that follows {@code start} and these rows. */
    ResumeToken advancePosition(ResumeToken start) {
      return rowCount == 0
          ? start.withSnapshotCursor(null)
          : createPosition(start, rowCount, endRowPosition);
    }
  }

  /** What a row that the filter drops counts against the budget. */
  private static final int SKIPPED_ROW_BYTES = 32;

  static SnapshotScan create(SnapshotView view, FetchRequest request) {
    FetchOptions options = request.options();
    return new SnapshotScan(
        view,
        SnapshotCursor.decode(request.position()).rowPosition(),
        options.filter(),
        options.maxBytes(),
        options.hasRowTokens() ? request.position() : null);
  }

  /** Runs on any thread, while the caller holds a reference to the view. */
  Result readRows(int limitBytes) {
    byte[] rowPosition = startRowPosition.toByteArray();
    RowCursor rows = openRows(rowPosition);
    WireWriter output = new WireWriter();
    int skippedBytes = 0;
    long rowCount = 0;
    while (output.size() + skippedBytes < Math.min(limitBytes, maxBytes) && rows.next()) {
      rowCount++;
      Change.Operation operation = SnapshotRows.getOperation(rows);
      Slice label = rows.isVertex() ? VertexIds.getLabel(rows.vertex(), new Slice()) : rows.label();
      rowPosition = rows.getPosition();
      if (filter.matches(operation.getNumber(), label)) {
        writeRow(
            rows,
            startToken == null
                ? null
                : createPosition(startToken, rowCount, ByteString.copyFrom(rowPosition)),
            output);
      } else {
        skippedBytes += SKIPPED_ROW_BYTES;
      }
    }
    return new Result(
        output, rowCount, ByteString.copyFrom(rowPosition), output.size() + skippedBytes);
  }

  private RowCursor openRows(byte[] rowPosition) {
    try {
      return new RowCursor(view.getGraph(), rowPosition);
    } catch (MalformedDataException e) {
      throw SnapshotCursor.createInvalidError();
    }
  }

  private static ResumeToken createPosition(
      ResumeToken start, long laterRowCount, ByteString rowPosition) {
    SnapshotCursor cursor = SnapshotCursor.decode(start);
    return new SnapshotCursor(cursor.pinId(), cursor.rowCount() + laterRowCount, rowPosition)
        .applyTo(start);
  }

  private static void writeRow(RowCursor row, @Nullable ResumeToken token, WireWriter output) {
    int rowStart = output.beginDelimitedField(StreamBatch.ROWS_FIELD_NUMBER);
    SnapshotRows.writeFields(row, output);
    if (token != null) {
      output.writeDelimitedTag(SnapshotRow.TOKEN_FIELD_NUMBER).writeString(token.encode());
    }
    output.endDelimited(rowStart);
  }
}

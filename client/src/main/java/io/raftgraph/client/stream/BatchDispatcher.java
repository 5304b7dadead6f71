package io.raftgraph.client.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the encoded batches of one shard to a handler, verifies their sequences, and tracks the
 * position that the handler has reached. Used by one thread at a time.
 */
final class BatchDispatcher {

  private final int shard;
  private final boolean filtered;
  private final ChangeHandler handler;
  private final @Nullable ResetHandler resetHandler;
  private final WireReader changeReader = new WireReader();

  /** The token of the last batch that was handled completely; null before the first. */
  private @Nullable String batchToken;

  /** The token of the last batch that was read, which the handler may not have saved yet. */
  private @Nullable String readToken;

  /** The last sequence that was handled or filtered out. At least that of {@code batchToken}. */
  private long sequence;

  private StreamBatch.Type lastType = StreamBatch.Type.CHANGES;

  private boolean holdsSnapshot;
  private boolean isNodeIsolated;
  private final List<Integer> preferredNodes = new ArrayList<>();
  private ErrorDetail lastError = ErrorDetail.getDefaultInstance();

  BatchDispatcher(
      int shard,
      boolean filtered,
      ChangeHandler handler,
      @Nullable ResetHandler resetHandler,
      @Nullable String token) {
    this.shard = shard;
    this.filtered = filtered;
    this.handler = handler;
    this.resetHandler = resetHandler;
    this.batchToken = token;
    this.sequence = token == null ? 0 : ResumeToken.decode(token).sequence();
  }

  @Nullable String getBatchToken() {
    return batchToken;
  }

  void clearPosition() {
    batchToken = null;
  }

  StreamBatch.Type getLastType() {
    return lastType;
  }

  /** Returns whether the token of the last batch depends on a snapshot. */
  boolean holdsSnapshot() {
    return holdsSnapshot;
  }

  /** Returns the error of the last {@code ERROR} batch. */
  ErrorDetail getLastError() {
    return lastError;
  }

  /** Returns the {@code preferred_nodes} of the last batch. */
  List<Integer> getPreferredNodes() {
    return preferredNodes;
  }

  /** Returns the {@code isolated} field of the last batch. */
  boolean isNodeIsolated() {
    return isNodeIsolated;
  }

  /** Returns the first varint field with {@code fieldNumber} of the {@code message}, or 0. */
  static long findVarintField(WireReader message, int fieldNumber) {
    while (message.hasRemaining()) {
      int tag = message.readVarint32();
      if (tag == fieldNumber << 3) {
        return message.readVarint();
      }
      message.skipField(tag);
    }
    return 0;
  }

  static long readTypeNumber(WireReader batch) {
    return findVarintField(batch, StreamBatch.TYPE_FIELD_NUMBER);
  }

  /**
   * Handles one encoded {@link StreamBatch}. If that needs no reaction of the caller, it continues
   * with the changes and heartbeats of {@code nextBatches} until null. The handler gets only the
   * last token.
   */
  void dispatchBatches(
      byte[] array, int offset, int length, Supplier<byte @Nullable []> nextBatches)
      throws Exception {
    readToken = batchToken;
    readBatch(array, offset, length);
    byte[] batch;
    while (canDeferToken() && (batch = nextBatches.get()) != null) {
      readBatch(batch, 0, batch.length);
    }
    if (lastType != StreamBatch.Type.ERROR) {
      dispatchToken(requireNonNull(readToken));
    }
  }

  private boolean canDeferToken() {
    return batchToken != null
        && preferredNodes.isEmpty()
        && (lastType == StreamBatch.Type.CHANGES || lastType == StreamBatch.Type.HEARTBEAT);
  }

  private void readBatch(byte[] array, int offset, int length) throws Exception {
    lastType = StreamBatch.Type.CHANGES;
    preferredNodes.clear();
    holdsSnapshot = false;
    isNodeIsolated = false;
    String token = "";
    long lastSequence = 0;
    WireReader reader = new WireReader(array, offset, length);
    while (reader.hasRemaining()) {
      int tag = reader.readVarint32();
      switch (WireFormat.getTagFieldNumber(tag)) {
        case StreamBatch.CHANGES_FIELD_NUMBER -> dispatchChange(reader);
        case StreamBatch.ROWS_FIELD_NUMBER ->
            handler.onSnapshotRow(shard, reader.readMessage(SnapshotRow.parser()));
        case StreamBatch.TYPE_FIELD_NUMBER ->
            lastType =
                requireNonNull(
                    StreamBatch.Type.forNumber(reader.readVarint32()), "unknown batch type");
        case StreamBatch.TOKEN_FIELD_NUMBER -> token = reader.readString();
        case StreamBatch.LAST_SEQUENCE_FIELD_NUMBER -> lastSequence = reader.readVarint();
        case StreamBatch.ERROR_FIELD_NUMBER -> lastError = reader.readMessage(ErrorDetail.parser());
        case StreamBatch.PREFERRED_NODES_FIELD_NUMBER ->
            readPreferredNodes(new WireReader(reader.readBytes()));
        case StreamBatch.HOLDS_SNAPSHOT_FIELD_NUMBER -> holdsSnapshot = reader.readVarint() != 0;
        case StreamBatch.ISOLATED_FIELD_NUMBER -> isNodeIsolated = reader.readVarint() != 0;
        default -> reader.skipField(tag);
      }
    }
    if (lastType != StreamBatch.Type.ERROR) {
      if (readToken != null) {
        verifySequence(lastSequence, sequence);
      }
      readToken = token;
      sequence = lastSequence;
    }
  }

  private void readPreferredNodes(WireReader packedField) {
    while (packedField.hasRemaining()) {
      preferredNodes.add(packedField.readVarint32());
    }
  }

  private void dispatchToken(String token) throws Exception {
    switch (lastType) {
      case SNAPSHOT_BEGIN -> {
        if (resetHandler != null) {
          resetHandler.discardShard(shard);
        }
        handler.onSnapshotBegin(shard, token);
      }
      case SNAPSHOT_END -> handler.onSnapshotEnd(shard, token);
      case END -> handler.onEnd(shard, token);
      default -> {}
    }
    handler.onToken(shard, token);
    batchToken = token;
  }

  private void dispatchChange(WireReader reader) throws Exception {
    int length = reader.readVarint32();
    int offset = reader.skip(length);
    long changeSequence =
        findVarintField(
            changeReader.wrap(reader.array(), offset, length), Change.SEQUENCE_FIELD_NUMBER);
    String precedingToken = requireNonNull(readToken, "a stream must begin with a token");
    verifySequence(changeSequence, sequence + 1);
    handler.onChange(
        new ChangeEvent(shard, changeSequence, precedingToken, reader.array(), offset, length));
    sequence = changeSequence;
  }

  private void verifySequence(long actual, long expected) {
    if (filtered ? actual < expected : actual != expected) {
      throw new IllegalStateException(
          "the stream of shard " + shard + " is at sequence " + actual + "; expected " + expected);
    }
  }
}

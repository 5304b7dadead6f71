package io.raftgraph.graph.log;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;

/** Builds one entry payload at a time. Not thread-safe. */
public final class EntryWriter {
  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  private final Slice lastChange = new Slice();
  private WireWriter output = new WireWriter();
  private long loggedTimeMs;
  private long firstSequence;
  private long nextSequence;
  private int recordOffset;
  private int recordKind;

  public EntryWriter begin(long loggedTimeMs, long firstSequence) {
    this.loggedTimeMs = loggedTimeMs;
    this.firstSequence = firstSequence;
    this.nextSequence = firstSequence;
    output.clear().writeByte(EntryFormat.VERSION);
    output.writeLong(loggedTimeMs).writeLong(firstSequence).writeInt(0);
    return this;
  }

  /** Returns the length of the open entry, or 0 if none is open. */
  public int size() {
    return output.size();
  }

  /** Returns the bytes of the open entry, at the offsets that they will have in its payload. */
  public byte[] array() {
    return output.array();
  }

  public long loggedTimeMs() {
    return loggedTimeMs;
  }

  public int changeCount() {
    return (int) (nextSequence - firstSequence);
  }

  public long nextSequence() {
    return nextSequence;
  }

  /**
   * Appends {@code change} with the next sequence and the entry's time, and returns its encoding,
   * which is valid until the next call.
   */
  public Slice appendChange(ChangeView change) {
    change.sequence = nextSequence++;
    beginRecord(change.operation.getNumber());
    int pointer = output.reserve(EntryFormat.LABEL_POINTER_BYTES);
    int start = output.size();
    int labelOffset = change.encode(output, loggedTimeMs) - start;
    byte[] array = output.array();
    array[pointer] = (byte) labelOffset;
    array[pointer + 1] = (byte) (labelOffset >>> Byte.SIZE);
    array[pointer + 2] = (byte) change.label.length();
    endRecord();
    return lastChange.wrap(array, start, output.size() - start);
  }

  /** Returns the writer for the record's body; {@link #endRecord} must follow. */
  public WireWriter beginRecord(HiddenRecord kind) {
    beginRecord(kind.code);
    return output;
  }

  private void beginRecord(int kind) {
    recordKind = kind;
    recordOffset = output.reserve(Integer.BYTES);
  }

  public void endRecord() {
    int length = output.size() - recordOffset - Integer.BYTES;
    if (length > EntryFormat.MAX_BODY_BYTES) {
      output.truncate(recordOffset);
      throw new IllegalArgumentException(
          "record length " + length + " exceeds " + EntryFormat.MAX_BODY_BYTES + " bytes");
    }
    output.setInt(recordOffset, (recordKind << EntryFormat.KIND_SHIFT) | length);
  }

  /** Restores earlier values of {@link #size} and {@link #nextSequence}. */
  public void rollBack(int earlierSize, long earlierNextSequence) {
    output.truncate(earlierSize);
    nextSequence = earlierNextSequence;
  }

  /** Replaces a buffer that is more than twice as large as the open entry. */
  public void trimBuffer() {
    if (output.array().length > 2L * output.size()) {
      output = new WireWriter(output.size()).writeRaw(output.array(), 0, output.size());
    }
    lastChange.wrap(output);
  }

  /** Closes the entry and returns its payload. */
  public byte[] buildPayload() {
    output.setInt(EntryFormat.CHANGE_COUNT_OFFSET, changeCount());
    byte[] payload = output.toByteArray();
    output = payload.length > MAX_RETAINED_BUFFER_BYTES ? new WireWriter() : output.clear();
    return payload;
  }
}

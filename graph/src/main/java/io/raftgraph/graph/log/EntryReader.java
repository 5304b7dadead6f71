package io.raftgraph.graph.log;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;

/**
 * A reusable cursor over the records of an entry payload. It parses no protobuf, and copies only a
 * compressed payload, when it reaches the first record; returned slices are valid until the cursor
 * moves.
 */
public final class EntryReader {
  private final WireReader input = new WireReader();
  private final Slice body = new Slice();
  private final Slice label = new Slice();
  private long loggedTimeMs;
  private long firstSequence;
  private int changeCount;
  private long sequence;
  private int kind;
  private boolean isCompressed;

  /** Reads the header of {@code payload} and positions this reader before the first record. */
  public EntryReader wrap(byte[] payload) {
    return wrap(payload, 0, payload.length);
  }

  public EntryReader wrap(byte[] array, int offset, int length) {
    int version = input.wrap(array, offset, length).readByte();
    isCompressed = EntryFormat.isShortened(version);
    if (version != EntryFormat.VERSION && !isCompressed) {
      throw new MalformedDataException(
          "log entry format version " + version + " is unknown to this release");
    }
    loggedTimeMs = input.readLong();
    firstSequence = input.readLong();
    changeCount = input.readInt();
    sequence = firstSequence - 1;
    return this;
  }

  public long loggedTimeMs() {
    return loggedTimeMs;
  }

  /** Returns the sequence of the entry's first change; without changes, that of the next change. */
  public long firstSequence() {
    return firstSequence;
  }

  public int changeCount() {
    return changeCount;
  }

  /** Returns the sequence of the first change after this entry. */
  public long nextSequence() {
    return firstSequence + changeCount;
  }

  /** Moves to the next change, skipping hidden records. */
  public boolean nextChange() {
    while (nextRecord()) {
      if (isChange()) {
        return true;
      }
    }
    return false;
  }

  public boolean nextRecord() {
    if (isCompressed) {
      body.wrap(
          input.array(),
          input.position() - EntryFormat.HEADER_BYTES,
          input.remaining() + EntryFormat.HEADER_BYTES);
      wrap(EntryCompression.copyPlainPayload(body));
    }
    if (!input.hasRemaining()) {
      return false;
    }
    int header = input.readInt();
    kind = header >>> EntryFormat.KIND_SHIFT;
    int length = header & EntryFormat.MAX_BODY_BYTES;
    if (isChange()) {
      sequence++;
      input.skip(EntryFormat.LABEL_POINTER_BYTES);
      length -= EntryFormat.LABEL_POINTER_BYTES;
    }
    body.wrap(input.array(), input.skip(length), length);
    return true;
  }

  public boolean isChange() {
    return kind < EntryFormat.FIRST_HIDDEN_KIND;
  }

  public HiddenRecord hiddenKind() {
    return HiddenRecord.fromCode(kind);
  }

  /** Returns the encoded {@code Change}, or the body of a hidden record. */
  public Slice body() {
    return body;
  }

  public long sequence() {
    return sequence;
  }

  /** Returns the {@code Change.Operation} number of a change, or the code of a hidden record. */
  public int operationNumber() {
    return kind;
  }

  /** Returns the label of the current change's vertex or edge. */
  public Slice label() {
    byte[] array = body.array();
    int pointer = body.offset() - EntryFormat.LABEL_POINTER_BYTES;
    int labelOffset = (array[pointer] & 0xFF) | ((array[pointer + 1] & 0xFF) << Byte.SIZE);
    return label.wrap(array, body.offset() + labelOffset, array[pointer + 2] & 0xFF);
  }
}

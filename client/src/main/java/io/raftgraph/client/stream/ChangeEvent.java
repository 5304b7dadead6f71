package io.raftgraph.client.stream;

import com.google.protobuf.InvalidProtocolBufferException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * One change of a shard. The change is parsed, and its token built, only on request. An event may
 * be kept after the handler returns; it then keeps its whole batch in memory.
 */
public final class ChangeEvent {
  private final int shard;
  private final long sequence;
  private final String precedingToken;
  private final byte[] array;
  private final int offset;
  private final int length;
  private @Nullable Change change;

  ChangeEvent(
      int shard, long sequence, String precedingToken, byte[] array, int offset, int length) {
    this.shard = shard;
    this.sequence = sequence;
    this.precedingToken = precedingToken;
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  public int getShard() {
    return shard;
  }

  public long getSequence() {
    return sequence;
  }

  public Change getChange() {
    if (change == null) {
      try {
        change = Change.parser().parseFrom(array, offset, length);
      } catch (InvalidProtocolBufferException e) {
        throw new MalformedDataException("invalid change " + sequence + " of shard " + shard, e);
      }
    }
    return change;
  }

  /** Returns the token that resumes after this change. */
  public String getToken() {
    return ResumeToken.decode(precedingToken).advanceTo(sequence).encode();
  }

  /** Returns the array that holds the encoded {@link Change}. The caller must not modify it. */
  public byte[] getEncodedArray() {
    return array;
  }

  public int getEncodedOffset() {
    return offset;
  }

  public int getEncodedLength() {
    return length;
  }
}

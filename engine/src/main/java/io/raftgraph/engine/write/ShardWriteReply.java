package io.raftgraph.engine.write;

import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** A deciding shard's reply to a {@link ShardWriteHeader} and its mutations. */
sealed interface ShardWriteReply {
  void encode(WireWriter output);

  static ShardWriteReply decode(WireReader input) {
    if (input.readBoolean()) {
      return new Retry(input.readMessage(ErrorDetail.parser()));
    }
    boolean isDuplicate = input.readBoolean();
    long inHalfWaitUs = input.readVarint();
    long[] bookmarkPairs = new long[2 * input.readVarint32()];
    for (int index = 0; index < bookmarkPairs.length; index++) {
      bookmarkPairs[index] = input.readVarint();
    }
    return new Saved(isDuplicate, inHalfWaitUs, bookmarkPairs);
  }

  /**
   * The coordinator repeats the call, and reports {@code timeoutError} at the request's timeout.
   */
  record Retry(ErrorDetail timeoutError) implements ShardWriteReply {
    @Override
    public void encode(WireWriter output) {
      output.writeBoolean(true).writeMessage(timeoutError);
    }
  }

  /**
   * The outcome is saved, and its results follow.
   *
   * @param bookmarkPairs shards, each followed by its position
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and created for each write.
  record Saved(boolean isDuplicate, long inHalfWaitUs, long[] bookmarkPairs)
      implements ShardWriteReply {
    @Override
    public void encode(WireWriter output) {
      output.writeBoolean(false).writeBoolean(isDuplicate).writeVarint(inHalfWaitUs);
      output.writeVarint(bookmarkPairs.length / 2);
      for (long value : bookmarkPairs) {
        output.writeVarint(value);
      }
    }
  }
}

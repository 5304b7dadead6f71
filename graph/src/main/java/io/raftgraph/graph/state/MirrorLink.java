package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the mirroring between this shard and one peer shard, in both directions.
 *
 * <p>A mirror is the encoded change of an out half. Its number is the edge's version, which rises
 * with the sequence of that change, so neither side logs a separate counter.
 */
public final class MirrorLink {
  private static final int MAX_RETAINED_BUFFER_BYTES = 8 << 10;

  /**
   * The end of one mirror in the outbox.
   *
   * @param offset the total length of this link's mirrors through that one; not replicated
   */
  public record OutboxPosition(long version, long offset) {}

  /** The untrimmed mirrors: each a varint version and a length-prefixed change. */
  private WireWriter outbox = new WireWriter(0);

  private final LongConsumer sizeListener;
  private long trimmedBytes;
  private long trimmedVersion;
  private long tailVersion;

  /**
   * The version of the last mirror that was added while all earlier ones were trimmed; not
   * replicated.
   */
  private long firstVersionAfterIdle;

  /** Not replicated. */
  private long maxSentVersion;

  private long receivedVersion;
  private long peerIndex;

  private boolean isDiverged;

  public MirrorLink() {
    this(_ -> {});
  }

  /** {@code sizeListener} gets each change of the outbox's length. */
  MirrorLink(LongConsumer sizeListener) {
    this.sizeListener = sizeListener;
  }

  /** Returns the version of the last mirror for the peer, or 0. */
  public long getTailVersion() {
    return tailVersion;
  }

  /** Returns the version of the last mirror that the log records as saved by the peer, or 0. */
  public long getTrimmedVersion() {
    return trimmedVersion;
  }

  /** Returns the version of the last applied mirror from the peer, or 0. */
  public long getReceivedVersion() {
    return receivedVersion;
  }

  /**
   * Returns an index of the peer's log that covers every trimmed mirror and the out half of every
   * received delete.
   */
  public long getPeerIndex() {
    return peerIndex;
  }

  /** Returns the position before the first untrimmed mirror. */
  public OutboxPosition getHead() {
    return new OutboxPosition(trimmedVersion, trimmedBytes);
  }

  public long getBytesAfter(OutboxPosition position) {
    return trimmedBytes + outbox.size() - position.offset;
  }

  /** Passes the mirrors through {@code lastVersion}, until {@code byteCount} bytes are reached. */
  public OutboxPosition advancePosition(OutboxPosition start, long lastVersion, long byteCount) {
    if (lastVersion >= tailVersion && getBytesAfter(start) <= byteCount) {
      return new OutboxPosition(tailVersion, trimmedBytes + outbox.size());
    }
    WireReader input =
        new WireReader(outbox.array(), getBufferOffset(start), (int) getBytesAfter(start));
    long version = start.version;
    int endOffset = input.position();
    while (input.hasRemaining() && endOffset - getBufferOffset(start) < byteCount) {
      long nextVersion = input.readVarint();
      if (nextVersion > lastVersion) {
        break;
      }
      input.skip(input.readVarint32());
      version = nextVersion;
      endOffset = input.position();
    }
    return new OutboxPosition(version, trimmedBytes + endOffset);
  }

  /** Writes untrimmed mirrors in the format that {@link Evaluator#acceptMirrors} reads. */
  public void writeMirrors(OutboxPosition start, OutboxPosition end, WireWriter output) {
    output.writeRaw(outbox.array(), getBufferOffset(start), (int) (end.offset - start.offset));
  }

  /** Like {@link #writeMirrors}, for a message to the peer: a batch, or a page for its rebuild. */
  public void sendMirrors(OutboxPosition start, OutboxPosition end, WireWriter message) {
    writeMirrors(start, end, message);
    maxSentVersion = Math.max(maxSentVersion, end.version);
  }

  /** Returns the highest version that {@link #sendMirrors} has written on this replica, or 0. */
  public long getMaxSentVersion() {
    return maxSentVersion;
  }

  /** Returns false for an out half that the peer has saved, or that a rebuild copied from it. */
  boolean needsMirror(long version) {
    return version > trimmedVersion;
  }

  /** Adds a mirror, whose bytes must be {@link #append appended} before the outbox is read. */
  void advanceTail(long version) {
    if (tailVersion == trimmedVersion) {
      firstVersionAfterIdle = version;
    }
    tailVersion = version;
  }

  /** Returns a lower bound of the versions of the untrimmed mirrors. */
  long getFirstUntrimmedBound() {
    return tailVersion == trimmedVersion
        ? Long.MAX_VALUE
        : Math.max(firstVersionAfterIdle, trimmedVersion + 1);
  }

  @Nullable ChangeView decodeFirstMirror() {
    if (outbox.size() == 0) {
      return null;
    }
    WireReader input = new WireReader(outbox.array(), 0, outbox.size());
    input.readVarint();
    return new ChangeView().decode(new Slice().readDelimited(input));
  }

  /** Returns the number of bytes added to the outbox. */
  int append(long version, Slice change) {
    int start = outbox.size();
    change.writeDelimited(outbox.writeVarint(version));
    sizeListener.accept(outbox.size() - start);
    return outbox.size() - start;
  }

  void setReceivedVersion(long version) {
    receivedVersion = version;
  }

  boolean isDiverged() {
    return isDiverged;
  }

  void markDiverged() {
    isDiverged = true;
  }

  /** See {@link RebuildEvaluator#setLinkPositions}. */
  void setPositions(long sentVersion, long newReceivedVersion) {
    receivedVersion = newReceivedVersion;
    if (sentVersion > 0) {
      trimmedVersion = sentVersion;
      tailVersion = sentVersion;
      trimOutbox();
    }
  }

  void recordProgress(long savedVersion, long index) {
    peerIndex = Math.max(peerIndex, index);
    if (savedVersion > trimmedVersion) {
      trimmedVersion = Math.min(savedVersion, tailVersion);
      if (outbox.size() > 0) {
        trimOutbox();
      }
    }
  }

  private void trimOutbox() {
    int byteCount = trimmedVersion == tailVersion ? outbox.size() : 0;
    WireReader input = new WireReader(outbox.array(), byteCount, outbox.size() - byteCount);
    while (input.hasRemaining() && input.readVarint() <= trimmedVersion) {
      input.skip(input.readVarint32());
      byteCount = input.position();
    }
    Slice remaining = new Slice().wrap(outbox.array(), byteCount, outbox.size() - byteCount);
    // A busy link keeps its buffer. Its last trim leaves nothing, and so releases it.
    boolean isBusy = !remaining.isEmpty() && outbox.size() > outbox.array().length / 4;
    outbox =
        outbox.array().length > MAX_RETAINED_BUFFER_BYTES && !isBusy
            ? new WireWriter(MAX_RETAINED_BUFFER_BYTES)
            : outbox.clear();
    remaining.writeTo(outbox);
    trimmedBytes += byteCount;
    sizeListener.accept(-byteCount);
  }

  void encode(WireWriter output) {
    output.writeVarint(trimmedVersion).writeVarint(receivedVersion).writeVarint(peerIndex);
    // Releases up to 0.3.0 stored an epoch in place of the 0.
    output.writeVarint(0).writeBoolean(isDiverged);
    output.writeVarint(tailVersion).writeBytes(outbox.toByteArray());
  }

  void load(WireReader input) {
    trimmedVersion = input.readVarint();

    receivedVersion = input.readVarint();
    peerIndex = input.readVarint();
    input.readVarint();
    isDiverged = input.readBoolean();
    tailVersion = input.readVarint();
    outbox.writeRaw(input.readBytes());
    sizeListener.accept(outbox.size());
  }

  private int getBufferOffset(OutboxPosition position) {
    return (int) (position.offset - trimmedBytes);
  }
}

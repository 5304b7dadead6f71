package io.raftgraph.graph.outcome;

import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.SnapshotSection;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of a shard's recent requests, in log order, with an index by {@link RequestKey}.
 * Each outcome has a time, which is never less than that of the outcome before it. Not thread-safe.
 *
 * <pre>
 * snapshot section = groupCount:i32 (lastTimeMs:i64 endOffset:i64)* (length:i32 outcome)*
 * </pre>
 */
public final class OutcomeTable implements AutoCloseable {
  private static final int INDEX_BATCH_SIZE = 16;
  private static final int LOAD_BUFFER_BYTES = 32 << 10;
  public static final int GROUP_INTERVAL_MS = 1000;
  private static final int ENCODED_GROUP_BYTES = 2 * Long.BYTES;

  /** The outcomes of one interval of time, which expire together. */
  private static final class Group {
    long lastTimeMs;
    long endPosition;

    /** The monotonic time of the first {@link #recordAge} that saw the group. Not replicated. */
    long presentSinceNs = Long.MAX_VALUE;

    Group(long lastTimeMs, long endPosition) {
      this.lastTimeMs = lastTimeMs;
      this.endPosition = endPosition;
    }
  }

  /** The table at one log index. Any one thread may write it and then close it. */
  public interface Frozen extends SnapshotSection, AutoCloseable {
    @Override
    void close();
  }

  private final ByteQueue records = new ByteQueue();
  private final OutcomeIndex index = new OutcomeIndex(records);
  private final ArrayDeque<Group> groups = new ArrayDeque<>();
  private final WireWriter lengthWriter = new WireWriter(Integer.BYTES);

  /** Key high, key low and position of the latest outcomes, which are not yet in the index. */
  private final long[] unindexed = new long[3 * INDEX_BATCH_SIZE];

  private int unindexedLength;

  /** Keeps the compiler from removing the loads that prefetch index slots. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSlots;

  /** Loads what {@link Frozen#writeTo} wrote. */
  public static OutcomeTable load(InputStream section) {
    OutcomeTable table = new OutcomeTable();
    try {
      table.readGroups(new DataInputStream(section));
      table.indexRecords(0);
      return table;
    } catch (IOException e) {
      table.close();
      throw new MalformedDataException("the section of the outcomes is truncated", e);
    } catch (RuntimeException e) {
      table.close();
      throw e;
    }
  }

  /** Adds an encoded {@link RequestOutcome} whose key is not in the table. */
  public void add(Slice outcome, long timeMs) {
    records.append(lengthWriter.clear().writeInt(outcome.length()).array(), 0, Integer.BYTES);
    long position = records.getTail();
    records.append(outcome.array(), outcome.offset(), outcome.length());
    addToBatch(outcome.array(), outcome.offset(), position);
    advanceTime(timeMs);
  }

  /** Adds outcomes of one {@link #getGroupNumber group}, each after its length as in a snapshot. */
  public void addEncoded(Slice outcomes, long lastTimeMs) {
    long startPosition = records.getTail();
    records.append(outcomes.array(), outcomes.offset(), outcomes.length());
    indexRecords(startPosition);
    advanceTime(lastTimeMs);
  }

  /** Gives all later outcomes, and the earlier ones of the same group, at least {@code timeMs}. */
  public void advanceTime(long timeMs) {
    long latestTimeMs = Math.max(timeMs, getLatestTimeMs());
    Group last = groups.peekLast();
    if (last != null && getGroupNumber(last.lastTimeMs) == getGroupNumber(latestTimeMs)) {
      last.lastTimeMs = latestTimeMs;
      last.endPosition = records.getTail();
      last.presentSinceNs = Long.MAX_VALUE;
    } else {
      groups.addLast(new Group(latestTimeMs, records.getTail()));
    }
  }

  /** Returns 0 if everything has expired. */
  public long getLatestTimeMs() {
    return groups.isEmpty() ? 0 : groups.getLast().lastTimeMs;
  }

  /** Outcomes whose times have the same number expire together. */
  public static long getGroupNumber(long timeMs) {
    return timeMs / GROUP_INTERVAL_MS;
  }

  private void indexRecords(long startPosition) {
    byte[] prefix = new byte[Integer.BYTES + RequestKey.BYTES];
    for (long position = startPosition;
        position < records.getTail();
        position += Integer.BYTES + ShortRanges.getInt(prefix, 0)) {
      records.readInto(position, prefix);
      addToBatch(prefix, Integer.BYTES, position + Integer.BYTES);
    }
  }

  public @Nullable RequestOutcome find(RequestKey key) {
    long position = findPosition(key);
    if (position == OutcomeIndex.NOT_FOUND) {
      return null;
    }
    int length = new WireReader(records.read(position - Integer.BYTES, Integer.BYTES)).readInt();
    return RequestOutcome.decode(new WireReader(records.read(position, length)));
  }

  /**
   * Returns the time at which the outcome of {@code key} expires, or {@link Long#MAX_VALUE} without
   * one.
   */
  public long findTimeMs(RequestKey key) {
    long position = findPosition(key);
    return groups.stream()
        .filter(group -> position != OutcomeIndex.NOT_FOUND && position < group.endPosition)
        .mapToLong(group -> group.lastTimeMs)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Records that all present outcomes exist at the monotonic time {@code nowNs}. */
  public void recordAge(long nowNs) {
    for (Group group : groups.reversed()) {
      if (group.presentSinceNs != Long.MAX_VALUE) {
        return;
      }
      group.presentSinceNs = nowNs;
    }
  }

  /**
   * Returns the time through which all outcomes existed at {@code timeNs}, by {@link #recordAge}.
   */
  public long getTimeHeldAt(long timeNs) {
    long timeMs = Long.MIN_VALUE;
    for (Group group : groups) {
      if (group.presentSinceNs > timeNs) {
        break;
      }
      timeMs = group.lastTimeMs;
    }
    return timeMs;
  }

  /** Returns whether {@link #expireThrough} would discard anything. */
  public boolean canExpireThrough(long timeMs) {
    return !groups.isEmpty() && groups.getFirst().lastTimeMs <= timeMs;
  }

  /** Discards outcomes with times up to {@code timeMs}; those of its last second may remain. */
  public void expireThrough(long timeMs) {
    while (canExpireThrough(timeMs)) {
      records.discardBefore(groups.removeFirst().endPosition);
    }
    if (groups.isEmpty()) {
      index.clear();
    }
  }

  public long getMemoryBytes() {
    return records.getMemoryBytes() + index.getMemoryBytes();
  }

  public Frozen freeze() {
    ByteQueue frozenRecords = records.freeze();
    WireWriter header = new WireWriter().writeInt(groups.size());
    for (Group group : groups) {
      header.writeLong(group.lastTimeMs).writeLong(group.endPosition - records.getHead());
    }
    return new Frozen() {
      @Override
      public void writeTo(OutputStream output) throws IOException {
        output.write(header.array(), 0, header.size());
        frozenRecords.writeTo(output);
      }

      @Override
      public void close() {
        frozenRecords.close();
      }
    };
  }

  @Override
  public void close() {
    records.close();
    index.clear();
  }

  private long findPosition(RequestKey key) {

    for (int offset = 0; offset < unindexedLength; offset += 3) {
      if (unindexed[offset] == key.high()
          && unindexed[offset + 1] == key.low()
          && unindexed[offset + 2] >= records.getHead()) {
        return unindexed[offset + 2];
      }
    }
    return index.findPosition(key);
  }

  /** The first loop's loads are independent, so their cache misses overlap. */
  private void indexBatch() {
    long slots = 0;
    for (int offset = 0; offset < unindexedLength; offset += 3) {
      slots |= index.readHomeSlot(unindexed[offset], unindexed[offset + 1]);
    }
    prefetchedSlots = slots;
    for (int offset = 0; offset < unindexedLength; offset += 3) {
      index.addPosition(unindexed[offset], unindexed[offset + 1], unindexed[offset + 2]);
    }
    unindexedLength = 0;
  }

  private void addToBatch(byte[] array, int keyOffset, long position) {
    unindexed[unindexedLength++] = ShortRanges.getLong(array, keyOffset);
    unindexed[unindexedLength++] = ShortRanges.getLong(array, keyOffset + Long.BYTES);
    unindexed[unindexedLength++] = position;
    if (unindexedLength == unindexed.length) {
      indexBatch();
    }
  }

  private void readGroups(DataInputStream input) throws IOException {
    int groupCount = Integer.reverseBytes(input.readInt());
    WireReader groupReader = new WireReader(input.readNBytes(groupCount * ENCODED_GROUP_BYTES));
    byte[] buffer = new byte[LOAD_BUFFER_BYTES];
    while (groupReader.hasRemaining()) {
      Group group = new Group(groupReader.readLong(), groupReader.readLong());
      while (records.getTail() < group.endPosition) {
        int length = (int) Math.min(buffer.length, group.endPosition - records.getTail());
        input.readFully(buffer, 0, length);
        records.append(buffer, 0, length);
      }
      groups.addLast(group);
    }
  }
}

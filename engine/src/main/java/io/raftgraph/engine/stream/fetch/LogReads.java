package io.raftgraph.engine.stream.fetch;

import io.raftgraph.storage.segment.SegmentLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The fetches of one loop that wait for a read of segments. Shards take turns. A read grows with
 * the fetches that it can serve, and continues all those whose next entry it holds.
 *
 * <p>Every other read of a shard is for the fetch that is furthest behind. That reader overtakes
 * the others, which then share its reads, so a storm costs about one pass over the log. The
 * remaining reads are for the fetch that has waited longest. See journal/reconnect-storm.md.
 */
final class LogReads implements SerialReader.Source {
  /** A block ends with the entry that reaches this size. */
  static final int MAX_READ_BYTES = 256 << 10;

  /** The waiting fetches of one replica. */
  static final class ShardQueue {
    private final SequencedSet<ChangeFetch> fetches = new LinkedHashSet<>();
    private boolean prefersLowestIndex;

    /** The mean of the last read. */
    private int bytesPerEntry = MAX_READ_BYTES;

    boolean isEmpty() {
      return fetches.isEmpty();
    }
  }

  /** The queues that are not empty, in the order of their turns. */
  private final SequencedSet<ShardQueue> queues = new LinkedHashSet<>();

  void addFetch(ChangeFetch fetch) {
    ShardQueue queue = fetch.getShardQueue();
    if (fetch.isUrgent()) {
      queue.fetches.addFirst(fetch);
    } else {
      queue.fetches.add(fetch);
    }
    queues.add(queue);
  }

  void removeFetch(ChangeFetch fetch) {
    ShardQueue queue = fetch.getShardQueue();
    if (queue.fetches.remove(fetch) && queue.isEmpty()) {
      queues.remove(queue);
    }
  }

  @Override
  public boolean isEmpty() {
    return queues.isEmpty();
  }

  @Override
  public SerialReader.Read takeRead(int maxBytes) {
    ShardQueue queue = queues.getFirst();
    queues.addLast(queue);
    ChangeFetch first =
        queue.prefersLowestIndex
            ? Collections.min(queue.fetches, Comparator.comparingLong(ChangeFetch::getNextIndex))
            : queue.fetches.getFirst();
    queue.prefersLowestIndex = !queue.prefersLowestIndex;
    long startIndex = first.getNextIndex();
    long endIndex = startIndex + Math.ceilDiv(MAX_READ_BYTES, queue.bytesPerEntry);
    long requestedBytes =
        queue.fetches.stream()
            .filter(fetch -> fetch.getNextIndex() >= startIndex && fetch.getNextIndex() < endIndex)
            .mapToLong(ChangeFetch::getMaxBytes)
            .sum();
    return new BlockRead(
        first,
        Math.clamp(
            requestedBytes, SerialReader.MIN_READ_BYTES, Math.min(maxBytes, MAX_READ_BYTES)));
  }

  private final class BlockRead implements SerialReader.Read {
    private final ChangeFetch first;
    private final SegmentLog segments;
    private final long startIndex;
    private final int maxBytes;
    private @Nullable EntryBlock block;

    BlockRead(ChangeFetch first, int maxBytes) {
      this.first = first;
      this.segments = first.getSegments();
      this.startIndex = first.getNextIndex();
      this.maxBytes = maxBytes;
      this.block = first.findAnyCachedBlock();
    }

    @Override
    public int readBytes() {
      if (block != null) {
        return 0;
      }
      block =
          EntryBlock.copyEntries(
              startIndex, segments.readEntries(startIndex, maxBytes), MAX_READ_BYTES);
      return block.getByteCount();
    }

    @Override
    public boolean isChargedByUse() {
      return ChangeFetch.isLarge(block);
    }

    @Override
    public List<Runnable> finishRead(@Nullable Exception failure) {
      EntryBlock result = block;
      if (result == null || !result.contains(startIndex)) {
        removeFetch(first);
        return List.of(() -> first.failRead(failure));
      }
      ShardQueue queue = first.getShardQueue();
      queue.bytesPerEntry = result.getByteCount() / result.getEntryCount();
      List<Runnable> tasks = new ArrayList<>();
      for (ChangeFetch fetch : List.copyOf(queue.fetches)) {
        if (result.contains(fetch.getNextIndex())) {
          removeFetch(fetch);
          tasks.add(() -> fetch.continueWith(result));
        }
      }
      return tasks;
    }
  }
}

package io.raftgraph.graph.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class OffHeapCacheTest {
  private final WireWriter entry = new WireWriter();

  @Test
  void removedEntryIsGoneWhicheverWriterAddedIt() {
    try (OffHeapCache cache = new OffHeapCache(1 << 20, 3)) {
      cache.createWriter(0).putEntry(hashKey(1), createEntry(1));
      cache.createWriter(1).putEntry(hashKey(1), createEntry(1));
      cache.createWriter(2).putEntry(hashKey(2), createEntry(2));
      cache.removeEntries(hashKey(1));
      assertThat(cache.appendEntry(hashKey(1), entry.clear())).isFalse();
      assertThat(cache.appendEntry(hashKey(2), entry.clear())).isTrue();
      assertThat(readKey(entry)).isEqualTo(2);
      assertThat(
              cache.prefetchEntries(new long[] {hashKey(1), hashKey(2)}, 2, new CacheLineLoader()))
          .isEqualTo(0b10);
    }
  }

  @Test
  void oldestEntriesAreEvicted() {
    try (OffHeapCache cache = new OffHeapCache(8 << 20, 1)) {
      OffHeapCache.Writer writer = cache.createWriter(0);
      LongStream.range(0, 100_000).forEach(key -> writer.putEntry(hashKey(key), createEntry(key)));
      LongPredicate isCached =
          key -> cache.appendEntry(hashKey(key), entry.clear()) && readKey(entry) == key;
      assertThat(LongStream.range(0, 50_000).filter(isCached).count()).isZero();
      assertThat(LongStream.range(90_000, 100_000).filter(isCached).count()).isGreaterThan(9900);
    }
  }

  @Test
  void readersNeverSeeAPartlyOverwrittenEntry() throws Exception {
    try (OffHeapCache cache = new OffHeapCache(16 << 10, 4);
        ExecutorService threads = Executors.newFixedThreadPool(4)) {
      List<Future<Integer>> hitCounts =
          IntStream.range(0, 4)
              .mapToObj(index -> threads.submit(() -> readAndWrite(cache, index)))
              .toList();
      for (Future<Integer> hitCount : hitCounts) {
        assertThat(hitCount.get()).isPositive();
      }
    }
  }

  private static int readAndWrite(OffHeapCache cache, int writerIndex) {
    OffHeapCache.Writer writer = cache.createWriter(writerIndex);
    Random random = new Random(writerIndex);
    WireWriter copy = new WireWriter();
    int hitCount = 0;
    for (int round = 0; round < 300_000; round++) {
      long key = random.nextInt(100);
      writer.putEntry(hashKey(key), createEntry(key));
      if (cache.appendEntry(hashKey(random.nextInt(100)), copy.clear())) {
        byte[] expected = createEntry(readKey(copy)).toByteArray();
        assertThat(Arrays.copyOf(copy.array(), expected.length)).isEqualTo(expected);
        hitCount++;
      }
    }
    return hitCount;
  }

  private static long hashKey(long key) {
    return new SplittableRandom(key).nextLong();
  }

  private static long readKey(WireWriter content) {
    return WireReader.getLong(content.array(), 0);
  }

  private static WireWriter createEntry(long key) {
    WireWriter content = new WireWriter();
    LongStream.rangeClosed(0, key % 60).forEach(_ -> content.writeLong(key));
    return content;
  }
}

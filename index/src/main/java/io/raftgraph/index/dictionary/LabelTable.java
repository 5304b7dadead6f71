package io.raftgraph.index.dictionary;

import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gives the first vertex labels a one-byte symbol, which they keep. Thread-safe. */
final class LabelTable {
  /** The symbol of all other labels, which are stored with each key. */
  static final int INLINE_SYMBOL = 0xFE;

  record Entry(int symbol, Slice label) {}

  private static final int BUCKET_COUNT = 512;

  /** Both are copied on write. */
  private volatile @Nullable Entry[] buckets = new Entry[BUCKET_COUNT];

  private volatile Entry[] entriesBySymbol = new Entry[0];

  Entry getEntry(int symbol) {
    return entriesBySymbol[symbol];
  }

  int findSymbol(Slice label) {
    @Nullable Entry[] table = buckets;
    Entry entry = table[findBucket(table, label)];
    return entry == null ? INLINE_SYMBOL : entry.symbol();
  }

  synchronized int internLabel(Slice label) {
    int symbol = findSymbol(label);
    if (symbol == INLINE_SYMBOL && entriesBySymbol.length < INLINE_SYMBOL) {
      symbol = entriesBySymbol.length;
      Entry[] entries = Arrays.copyOf(entriesBySymbol, symbol + 1);
      entries[symbol] = new Entry(symbol, label.copy());
      entriesBySymbol = entries;
      @Nullable Entry[] table = buckets.clone();
      table[findBucket(table, label)] = entries[symbol];
      buckets = table;
    }
    return symbol;
  }

  /** Returns the bucket of {@code label}, or the empty one that it would get. */
  private static int findBucket(@Nullable Entry[] table, Slice label) {
    int hash = ShortRanges.hashRange(label.array(), label.offset(), label.length());
    for (int bucket = hash & (BUCKET_COUNT - 1); ; bucket = (bucket + 1) & (BUCKET_COUNT - 1)) {
      Entry entry = table[bucket];
      if (entry == null || entry.label().equals(label)) {
        return bucket;
      }
    }
  }
}

package io.raftgraph.index.dictionary;

import io.raftgraph.graph.store.Slice;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Gives the first vertex labels a one-byte symbol, which they keep. Thread-safe. */
final class LabelTable {
  /** The symbol of all other labels, which are stored with each key. */
  static final int INLINE_SYMBOL = 0xFE;

  private final Map<Slice, Integer> symbolsByLabel = new ConcurrentHashMap<>();
  private volatile Slice[] labels = new Slice[0];

  Slice getLabel(int symbol) {
    return labels[symbol];
  }

  int findSymbol(Slice label) {
    return symbolsByLabel.getOrDefault(label, INLINE_SYMBOL);
  }

  synchronized int internLabel(Slice label) {
    int symbol = findSymbol(label);
    if (symbol == INLINE_SYMBOL && labels.length < INLINE_SYMBOL) {
      symbol = labels.length;
      Slice[] newLabels = Arrays.copyOf(labels, symbol + 1);
      newLabels[symbol] = label.copy();
      labels = newLabels;
      symbolsByLabel.put(newLabels[symbol], symbol);
    }
    return symbol;
  }
}

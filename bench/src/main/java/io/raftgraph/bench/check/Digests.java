package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.PropertyNames;
import io.raftgraph.bench.workload.VertexLabel;

/** Hashes of graph elements, computed alike from received bytes and from the model. */
public final class Digests {
  /** The hash of an absent property map. A present map's hash is the sum of its properties'. */
  static final long ABSENT = -1;

  private Digests() {}

  static long combineHashes(long first, long second) {
    long hash =
        (Long.rotateLeft(first * 0x9e3779b97f4a7c15L, 29) + second + 1) * 0xbf58476d1ce4e5b9L;
    return hash ^ (hash >>> 32);
  }

  /** {@code labelHash} and the other text hashes of this class are {@link String#hashCode}s. */
  static long hashVertex(int labelHash, long key) {
    return combineHashes(labelHash, key);
  }

  public static long hashVertex(VertexLabel label, long key) {
    return hashVertex(label.getText().hashCode(), key);
  }

  static long hashEdge(
      long sourceHash, int labelHash, long targetHash, long key, long timestampMs) {
    return combineHashes(
        combineHashes(combineHashes(sourceHash + labelHash, targetHash), key), timestampMs);
  }

  /** Hashes an edge without its properties. */
  public static long hashEdge(
      EdgeLabel label, long sourceKey, long targetKey, long key, long timestampMs) {
    return hashEdge(
        hashVertex(label.getSourceLabel(), sourceKey),
        label.getText().hashCode(),
        hashVertex(label.getTargetLabel(), targetKey),
        key,
        timestampMs);
  }

  static long hashEdge(Keys keys, GeneratedEdge edge) {
    return hashEdge(
        edge.label(),
        keys.getVertexKey(edge.label().getSourceLabel(), edge.source()),
        keys.getVertexKey(edge.label().getTargetLabel(), edge.target()),
        keys.getEdgeKey(edge.id()),
        edge.timestampMs());
  }

  /** Hashes a {@code paid} or {@code transfer} edge with its properties. */
  static long hashPayment(Keys keys, GeneratedEdge edge) {
    return hashEdge(keys, edge) + hashPaymentProperties(keys.getEdgeKey(edge.id()));
  }

  static long hashProperty(String name, long value) {
    return combineHashes(name.hashCode(), value);
  }

  public static long hashPaymentProperties(long amount, String currency, String channel) {
    return hashProperty(PropertyNames.AMOUNT, amount)
        + hashProperty(PropertyNames.CURRENCY, currency.hashCode())
        + hashProperty(PropertyNames.CHANNEL, channel.hashCode());
  }

  static long hashPaymentProperties(long edgeKey) {
    return hashPaymentProperties(
        Keys.getAmount(edgeKey), Keys.getCurrency(edgeKey), Keys.getChannel(edgeKey));
  }

  static int hashChange(int operation, long elementHash, long beforeHash, long afterHash) {
    return (int) combineHashes(combineHashes(elementHash + operation, beforeHash), afterHash);
  }
}

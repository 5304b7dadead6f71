package io.raftgraph.bench.workload;

import java.time.Duration;
import java.util.Arrays;

/**
 * The graph that is loaded before a run. Thread-safe.
 *
 * <p>A vertex's index is its rank by degree. The edges of one label are numbered by source and,
 * within a source, by strictly falling timestamp.
 */
public final class DataSet {
  /** Every edge of the data set is older than this time, at which the payments begin. */
  public static final long END_TIME_MS = 1_750_000_000_000L;

  private static final long SPAN_MS = Duration.ofDays(30).toMillis();
  public static final double MIN_SCALE = 0.00001;
  public static final double MAX_SCALE = 4;

  private final long seed;
  private final double scale;
  private final Keys keys;
  private final Zipf[] distributions = new Zipf[VertexLabel.values().length];
  private final int[][] firstEdges = new int[EdgeLabel.values().length][];
  private final SeededHash targets;
  private final SeededHash timestamps;

  public DataSet(long seed, double scale) {
    this(seed, scale, Variant.STANDARD);
  }

  /** Scale 1 has 40 million vertices and 600 million edges. */
  public DataSet(long seed, double scale, Variant variant) {
    if (!(scale >= MIN_SCALE && scale <= MAX_SCALE)) {
      throw new IllegalArgumentException(
          "scale must be between %.5f and %.0f, but is %s".formatted(MIN_SCALE, MAX_SCALE, scale));
    }
    this.seed = seed;
    this.scale = scale;
    keys = new Keys(seed, variant);
    targets = new SeededHash(seed, "data set target");
    timestamps = new SeededHash(seed, "data set timestamp");
    for (VertexLabel label : VertexLabel.values()) {
      distributions[label.ordinal()] = new Zipf(getVertexCount(label), label.zipfExponent);
    }
    for (EdgeLabel label : EdgeLabel.values()) {
      firstEdges[label.ordinal()] = computeFirstEdges(label);
    }
  }

  public long getSeed() {
    return seed;
  }

  public double getScale() {
    return scale;
  }

  public Variant getVariant() {
    return keys.getVariant();
  }

  public Keys getKeys() {
    return keys;
  }

  public int getVertexCount(VertexLabel label) {
    return (int) Math.round(40e6 * scale * label.share);
  }

  public int getEdgeCount(EdgeLabel label) {
    return label == EdgeLabel.OWNS
        ? getVertexCount(VertexLabel.CARD)
        : (int) Math.round(600e6 * scale * label.share);
  }

  public long getTotalEdgeCount() {
    return Arrays.stream(EdgeLabel.values()).mapToLong(this::getEdgeCount).sum();
  }

  /** Returns the number of the newest edge of {@code source}, which may be the vertex count. */
  public int getFirstEdge(EdgeLabel label, int source) {
    return firstEdges[label.ordinal()][source];
  }

  public int getDegree(EdgeLabel label, int source) {
    return getFirstEdge(label, source + 1) - getFirstEdge(label, source);
  }

  /** Returns the source of the edge {@code edgeNumber}, by binary search. */
  public int findSource(EdgeLabel label, int edgeNumber) {
    int[] first = firstEdges[label.ordinal()];
    return SortedInts.findFirstAbove(first, 0, first.length, edgeNumber) - 1;
  }

  public int getTarget(EdgeLabel label, int edgeNumber) {
    if (label == EdgeLabel.OWNS) {
      return edgeNumber;
    }
    return getRank(label.getTargetLabel(), targets.getDouble(getHashIndex(label, edgeNumber)));
  }

  public long getTimestampMs(EdgeLabel label, int source, int edgeNumber) {
    long strideMs = SPAN_MS / getDegree(label, source);
    long ageMs = (edgeNumber - getFirstEdge(label, source)) * strideMs;
    return END_TIME_MS
        - 1
        - ageMs
        - timestamps.getBounded(getHashIndex(label, edgeNumber), strideMs);
  }

  public GeneratedEdge getEdge(EdgeLabel label, int source, int edgeNumber) {
    return new GeneratedEdge(
        label,
        source,
        getTarget(label, edgeNumber),
        ~edgeNumber,
        getTimestampMs(label, source, edgeNumber));
  }

  public GeneratedEdge getEdge(EdgeLabel label, int edgeNumber) {
    return getEdge(label, findSource(label, edgeNumber), edgeNumber);
  }

  int getRank(VertexLabel label, double uniform) {
    return distributions[label.ordinal()].getRank(uniform);
  }

  private static long getHashIndex(EdgeLabel label, int edgeNumber) {
    return ((long) label.ordinal() << 32) + edgeNumber;
  }

  private int[] computeFirstEdges(EdgeLabel label) {
    int sourceCount = getVertexCount(label.getSourceLabel());
    Zipf distribution = distributions[label.getSourceLabel().ordinal()];
    // Every account has a device, so that every account has a `used` edge to update.
    int minDegree = label == EdgeLabel.USED ? 1 : 0;
    int skewedCount = getEdgeCount(label) - minDegree * sourceCount;
    int[] first = new int[sourceCount + 1];
    Arrays.parallelSetAll(
        first,
        source ->
            minDegree * source
                + (int) (skewedCount * distribution.getCumulativeProbability(source)));
    return first;
  }
}

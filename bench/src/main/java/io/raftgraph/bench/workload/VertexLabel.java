package io.raftgraph.bench.workload;

/** The vertex labels, with their share of the vertices and their Zipf exponent. */
public enum VertexLabel {
  ACCOUNT("account", 0.50, 0.8),
  CARD("card", 0.30, 0.8),
  DEVICE("device", 0.19, 0.8),
  MERCHANT("merchant", 0.01, 0.99);

  private final String text;
  final double share;
  final double zipfExponent;

  VertexLabel(String text, double share, double zipfExponent) {
    this.text = text;
    this.share = share;
    this.zipfExponent = zipfExponent;
  }

  public String getText() {
    return text;
  }
}

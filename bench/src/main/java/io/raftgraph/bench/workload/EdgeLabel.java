package io.raftgraph.bench.workload;

/** The edge labels, with their share of the edges and the labels of their endpoints. */
public enum EdgeLabel {
  PAID("paid", 0.55, VertexLabel.CARD, VertexLabel.MERCHANT),
  TRANSFER("transfer", 0.30, VertexLabel.ACCOUNT, VertexLabel.ACCOUNT),
  USED("used", 0.13, VertexLabel.ACCOUNT, VertexLabel.DEVICE),
  OWNS("owns", 0.02, VertexLabel.ACCOUNT, VertexLabel.CARD);

  private final String text;
  final double share;
  private final VertexLabel sourceLabel;
  private final VertexLabel targetLabel;

  EdgeLabel(String text, double share, VertexLabel sourceLabel, VertexLabel targetLabel) {
    this.text = text;
    this.share = share;
    this.sourceLabel = sourceLabel;
    this.targetLabel = targetLabel;
  }

  public String getText() {
    return text;
  }

  public VertexLabel getSourceLabel() {
    return sourceLabel;
  }

  public VertexLabel getTargetLabel() {
    return targetLabel;
  }

  /** Returns whether edges with this label have an amount, a currency and a channel. */
  public boolean isPayment() {
    return this == PAID || this == TRANSFER;
  }
}

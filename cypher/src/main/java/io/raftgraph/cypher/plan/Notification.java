package io.raftgraph.cypher.plan;

/** A remark about a statement that succeeded. */
public enum Notification {
  UNANCHORED_SCAN(
      "A pattern has no node with a label and a key or an indexed property, so the statement scans all nodes."),
  KEYLESS_MERGE("MERGE of a node without a key scans all nodes unless it has an indexed property."),
  HIDDEN_PROPERTY(
      "A stored property named key or timestamp_ms is hidden by the element's key or timestamp.");

  private final String description;

  Notification(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}

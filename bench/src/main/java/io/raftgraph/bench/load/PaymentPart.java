package io.raftgraph.bench.load;

/** The requests of a payment. */
public enum PaymentPart {
  WRITES,
  CHECKS
}

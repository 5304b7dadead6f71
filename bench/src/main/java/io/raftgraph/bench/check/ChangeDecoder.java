package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.Workload;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.wire.WireReader;

/** Hashes an encoded Change and identifies the payment that caused it. Not thread-safe. */
public final class ChangeDecoder {
  private final ElementDecoder elements = new ElementDecoder();
  private final PaymentFinder paymentFinder;
  private int operation;
  private int payment;
  private int hash;

  public ChangeDecoder(Workload workload) {
    paymentFinder = new PaymentFinder(workload);
  }

  public void decodeChange(byte[] bytes, int offset, int length) {
    WireReader reader = elements.reader.wrap(bytes, offset, length);
    long elementHash = 0;
    long beforeHash = Digests.ABSENT;
    long afterHash = Digests.ABSENT;
    operation = 0;
    payment = paymentFinder.findPayment(bytes, offset, length);
    while (reader.hasRemaining()) {
      int tag = reader.readVarint32();
      switch (tag >>> 3) {
        case Change.OPERATION_FIELD_NUMBER -> operation = reader.readVarint32();
        case Change.VERTEX_FIELD_NUMBER -> elementHash = elements.readVertex();
        case Change.EDGE_FIELD_NUMBER -> elementHash = elements.readEdge();
        case Change.BEFORE_FIELD_NUMBER -> beforeHash = elements.readPropertyMap();
        case Change.AFTER_FIELD_NUMBER -> afterHash = elements.readPropertyMap();
        default -> reader.skipField(tag);
      }
    }
    hash = Digests.hashChange(operation, elementHash, beforeHash, afterHash);
  }

  /** Returns the payment that the change names. It is arbitrary if no payment caused the change. */
  public int getPayment() {
    return payment;
  }

  public int getHash() {
    return hash;
  }

  boolean isInHalf() {
    return operation == Change.Operation.PUT_IN_EDGE_VALUE
        || operation == Change.Operation.DELETE_IN_EDGE_VALUE;
  }
}

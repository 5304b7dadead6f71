package io.raftgraph.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import io.raftgraph.bench.workload.PropertyNames;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.wire.WireReader;
import java.util.Arrays;

/**
 * Identifies the payment that caused an encoded Change, and skips the rest of it. Not thread-safe.
 */
public final class PaymentFinder {
  private static final byte[] LAST_PAYMENT_NAME = PropertyNames.LAST_PAYMENT.getBytes(UTF_8);

  private final ElementDecoder elements = new ElementDecoder();
  private final WireReader reader = elements.reader;
  private final Workload workload;

  public PaymentFinder(Workload workload) {
    this.workload = workload;
  }

  /** Returns the payment that the change names. It is arbitrary if no payment caused the change. */
  public int findPayment(byte[] bytes, int offset, int length) {
    reader.wrap(bytes, offset, length);
    int payment = Workload.NO_PAYMENT;
    long edgeKey = 0;
    boolean isDelete = true;
    while (reader.hasRemaining()) {
      int tag = reader.readVarint32();
      switch (tag >>> 3) {
        case Change.EDGE_FIELD_NUMBER -> edgeKey = readEdgeKey();
        case Change.AFTER_FIELD_NUMBER -> {
          isDelete = false;
          payment = readLastPayment();
        }
        default -> reader.skipField(tag);
      }
    }
    if (payment != Workload.NO_PAYMENT || edgeKey == 0) {
      return payment;
    }
    int edgeId = workload.getDataSet().getKeys().getEdgeId(edgeKey);
    return isDelete ? workload.findDeletingPayment(edgeId) : edgeId;
  }

  private long readEdgeKey() {
    long key = 0;
    for (int end = elements.readMessageEnd(); reader.position() < end; ) {
      int tag = reader.readVarint32();
      if (tag >>> 3 == Edge.KEY_FIELD_NUMBER) {
        key = elements.readKey();
      } else {
        reader.skipField(tag);
      }
    }
    return key;
  }

  /** Reads a PropertyMap. A node encodes each property as its name and then its value. */
  private int readLastPayment() {
    int payment = Workload.NO_PAYMENT;
    for (int end = elements.readMessageEnd(); reader.position() < end; ) {
      reader.readVarint32();
      int propertyEnd = elements.readMessageEnd();
      reader.readVarint32();
      int nameOffset = reader.skip(reader.readVarint32());
      if (Arrays.equals(
          reader.array(),
          nameOffset,
          reader.position(),
          LAST_PAYMENT_NAME,
          0,
          LAST_PAYMENT_NAME.length)) {
        reader.readVarint32();
        payment = (int) CodedInputStream.decodeZigZag64(reader.readVarint());
      }
      reader.skip(propertyEnd - reader.position());
    }
    return payment;
  }
}

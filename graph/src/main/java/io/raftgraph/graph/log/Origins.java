package io.raftgraph.graph.log;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * An origin names the request that caused a change. It is the encoding of the fields {@code
 * principal} and {@code request_id} of a {@link Change}, in this order and without empty ones, and
 * it ends the encoded change.
 */
public final class Origins {
  private static final int MAX_FIELD_OVERHEAD_BYTES = 3;

  private Origins() {}

  /** {@code requestId} must be valid UTF-8. */
  public static Slice encode(String principal, Slice requestId) {
    WireWriter output =
        new WireWriter(principal.length() + requestId.length() + 2 * MAX_FIELD_OVERHEAD_BYTES);
    if (!principal.isEmpty()) {
      output.writeDelimitedTag(Change.PRINCIPAL_FIELD_NUMBER).writeString(principal);
    }
    if (!requestId.isEmpty()) {
      requestId.writeField(output, Change.REQUEST_ID_FIELD_NUMBER);
    }
    return new Slice().wrap(output);
  }

  /** Returns the length of the prefix of {@code origin} that precedes the request id. */
  public static int getPrincipalLength(Slice origin) {
    if (origin.isEmpty()
        || origin.array()[origin.offset()] >>> 3 != Change.PRINCIPAL_FIELD_NUMBER) {
      return 0;
    }
    WireReader input = new WireReader(origin.array(), origin.offset() + 1, origin.length() - 1);
    int nameLength = input.readVarint32();
    return input.position() - origin.offset() + nameLength;
  }
}

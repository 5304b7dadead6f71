package io.raftgraph.graph.schema;

import io.raftgraph.graph.log.Origins;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Schema;

/** The schema's {@code attribution}: how much of a request's origin its changes record. */
public enum Attribution {
  NONE,
  PRINCIPAL,
  /**
   * Also the request id, which tells the runs of one job apart. It is not the default because it
   * adds an eighth to the bytes of a stream of payments. Enable it if several jobs share a
   * credential, or to join changes with the callers' logs. See journal/attribution.md.
   */
  REQUEST;

  static Attribution parse(Schema schema) {
    return switch (schema.hasAttribution() ? schema.getAttribution() : "principal") {
      case "none" -> NONE;
      case "principal" -> PRINCIPAL;
      case "request" -> REQUEST;
      default ->
          throw new RaftGraphException(
              ErrorCode.INVALID_ARGUMENT, "attribution must be none, principal or request");
    };
  }

  /** Returns the length of the prefix of {@code origin} to record; see {@link Origins}. */
  public int getRecordedLength(Slice origin) {
    return switch (this) {
      case NONE -> 0;
      case PRINCIPAL -> Origins.getPrincipalLength(origin);
      case REQUEST -> origin.length();
    };
  }
}

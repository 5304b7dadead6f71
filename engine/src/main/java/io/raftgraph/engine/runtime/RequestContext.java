package io.raftgraph.engine.runtime;

import com.google.protobuf.MessageLite;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.compact.CompactMessage;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One client request in progress. It is completed exactly once, on the loop that handles it. */
public interface RequestContext {
  /** Returns the name of the authenticated credential; empty without authentication. */
  String getPrincipal();

  /** Returns whether the client no longer waits. The request must still be completed. */
  boolean isCancelled();

  /** Like {@link #isCancelled}, but also true if a client that still waits has half-closed. */
  default boolean mayBeCancelled() {
    return isCancelled();
  }

  /** Returns the cluster time at which the client abandons the request, if it named one. */
  default long getDeadlineTimeMs() {
    return Long.MAX_VALUE;
  }

  /** Returns the limit on the encoded mutations of a write. */
  default int getMaxWriteBytes() {
    return Limits.MAX_REQUEST_BYTES;
  }

  /** Returns whether reads prefer the replicas of this node's rack to the leaders. */
  default boolean isRackLocal() {
    return false;
  }

  /** Returns null if a leader read needs a quorum round of its own. */
  default @Nullable SharedRound getSharedRound() {
    return null;
  }

  /** For metrics: the request is in {@code stage} from now on. */
  default void beginStage(RequestStage stage) {}

  /**
   * For metrics: {@code durationNs} of the current stage were spent in {@code stage} on another
   * node.
   */
  default void attributeTime(RequestStage stage, long durationNs) {}

  /** For operators: the read starts at {@code encodedIds}, which never change afterwards. */
  default void setStartIds(List<Slice> encodedIds) {}

  /** For operators: the read has examined {@code count} more edges. */
  default void countExaminedEdges(long count) {}

  /** Completes the request with an encoded response, which is copied. */
  void respond(byte[] encodedResponse, int offset, int length);

  default void respond(MessageLite response) {
    byte[] encoded = response.toByteArray();
    respond(encoded, 0, encoded.length);
  }

  /** Completes the request with a response that is valid only during this call. */
  default void respondCompact(CompactMessage response) {
    respond(response.decode(), 0, response.decodedLength());
  }

  void fail(ErrorDetail error);

  default void fail(ErrorCode code, String message) {
    fail(Errors.createDetail(code, message));
  }
}

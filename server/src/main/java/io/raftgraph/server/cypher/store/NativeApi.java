package io.raftgraph.server.cypher.store;

import com.google.protobuf.MessageLite;
import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Blocking access to a node's engine. The server and the simulator both implement it. */
public interface NativeApi {
  /** The limit of one write request. A transaction cannot be split, so it exceeds a client's. */
  int MAX_WRITE_BYTES = Limits.MAX_CHANGE_BYTES_PER_SHARD;

  /** An encoded response, which is empty if there is an {@code error}. */
  record Reply(byte[] response, @Nullable ErrorDetail error) {}

  /**
   * Runs {@code requests} concurrently, and returns their encoded responses in order. It stops
   * waiting when {@code budget} is cancelled or times out.
   *
   * @throws RaftGraphException if one of them fails
   */
  List<byte[]> readAll(List<? extends MessageLite> requests, Budget budget);

  /**
   * Runs {@code requests} concurrently, and waits for all replies even after a cancellation. Once
   * {@link #isExiting}, their outcomes are unknown. After a stall of the node they get {@link
   * Errors#STALL_REFUSAL}, because the client may have run the transaction elsewhere.
   */
  List<Reply> writeAll(List<WriteRequest> requests);

  /**
   * Like {@link #writeAll}, for a commit that has no effect yet. It refuses {@code requests} if a
   * cancellation has arrived by the time that they would start.
   */
  default List<Reply> beginCommit(List<WriteRequest> requests) {
    return writeAll(requests);
  }

  /** Returns whether the requests of the running statement are refused first under load. */
  default boolean hasBulkPriority() {
    return false;
  }

  /**
   * Waits for the reply even after a cancellation, so {@code request} must have a short wait_ms.
   */
  Reply applySchema(ApplySchemaRequest request);

  /** Returns whether the process is about to end, so that a commit must answer now. */
  default boolean isExiting() {
    return false;
  }

  /** Waits before a retry. */
  void sleep(long durationNs);

  long getMonotonicTimeNs();

  /** Returns the value for {@code first_attempt_time_ms}, or 0 if the node has none yet. */
  long getClusterTimeMs();

  int getShardCount();

  int getFeatureLevel();

  /** Returns random bytes that may become the cluster's secret. */
  default byte[] createSecret() {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    return secret;
  }

  /** Returns the newest schema that the node knows, which may be outdated. */
  CompiledSchema getCachedSchema();
}

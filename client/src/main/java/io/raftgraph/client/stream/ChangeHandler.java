package io.raftgraph.client.stream;

import io.raftgraph.protocol.v1.SnapshotRow;
import java.util.concurrent.CompletionStage;

/**
 * Receives a consumer's events. The calls for one shard are sequential and in commit order. An
 * exception stops the consumer; its batch is not acknowledged, and no further call follows.
 */
@FunctionalInterface
public interface ChangeHandler {
  void onChange(ChangeEvent event) throws Exception;

  /**
   * Reports that every event of {@code shard} up to {@code token} has been handled. Called after
   * each batch and each heartbeat, but only once for several small ones that had to wait. A group
   * acknowledges {@code token} only after this call returns, so a handler may buffer events and
   * save them here.
   */
  default void onToken(int shard, String token) throws Exception {}

  /**
   * Returns a stage that completes once the effects of all finished {@link #onToken} calls are
   * durable. Before each acknowledgement or release of a snapshot, the consumer waits for it and
   * for the calls that are running when it completes, and stops if it fails. Called on the client's
   * I/O thread, concurrently with the other methods, so it must not block.
   */
  default CompletionStage<?> flushOutput() {
    return OutputFlusher.NO_OUTPUT;
  }

  /** Precedes the rows of a snapshot, which replace all state derived from {@code shard}. */
  default void onSnapshotBegin(int shard, String token) throws Exception {}

  /** Must be overridden by a handler that starts or recovers from a snapshot. */
  default void onSnapshotRow(int shard, SnapshotRow row) throws Exception {
    throw new UnsupportedOperationException(
        "a handler that reads a snapshot must override onSnapshotRow");
  }

  default void onSnapshotEnd(int shard, String token) throws Exception {}

  /** Reports that a stream that does not follow is complete. */
  default void onEnd(int shard, String token) throws Exception {}

  /** Reports that the consumer group gave {@code shard} to this member, before its first event. */
  default void onAssigned(int shard) throws Exception {}

  /**
   * Reports that this member no longer owns {@code shard}, after its last event. The next owner
   * starts only after this call returns, unless this member's session has timed out.
   */
  default void onRevoked(int shard) throws Exception {}
}

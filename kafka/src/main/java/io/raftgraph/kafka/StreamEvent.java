package io.raftgraph.kafka;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a consumer passes to the task's thread, in order. */
sealed interface StreamEvent {
  /** Becomes a record. {@code byteCount} estimates its memory. */
  record Value(int shard, String token, Map<String, @Nullable Object> value, int byteCount)
      implements StreamEvent {}

  /** The shard has reached {@code token}, which may be past its last record. */
  record Position(int shard, String token) implements StreamEvent {}

  /** Asks to complete {@code result} once Connect has stored the offsets of all earlier events. */
  record Flush(CompletableFuture<@Nullable Void> result) implements StreamEvent {}

  /** The consumer has stopped. */
  record Failure(Throwable cause) implements StreamEvent {}
}

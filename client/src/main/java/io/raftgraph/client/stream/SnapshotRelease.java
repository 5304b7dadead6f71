package io.raftgraph.client.stream;

import com.google.protobuf.InvalidProtocolBufferException;
import io.raftgraph.protocol.v1.ConsumerGroupsGrpc;
import io.raftgraph.protocol.v1.ReleaseSnapshotRequest;
import io.raftgraph.protocol.v1.StreamBatch;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Releases the snapshot of one shard for a consumer without a group. The node cannot tell when the
 * handler has finished the batches that the consumer buffers.
 */
final class SnapshotRelease {
  /** If all attempts fail, the snapshot lasts for {@code stream.snapshot.time.max}. */
  private static final int ATTEMPT_COUNT = 3;

  private final ConsumerContext context;
  private final OutputFlusher flusher;
  private @Nullable String heldToken;
  private CompletableFuture<@Nullable Void> lastRelease = CompletableFuture.completedFuture(null);

  SnapshotRelease(ConsumerContext context, OutputFlusher flusher) {
    this.flusher = flusher;
    this.context = context;
  }

  /** Records the snapshot that the first batch of a stream holds, if any. */
  void recordFirstBatch(byte[] response, int offset, int length) {
    try {
      StreamBatch batch = StreamBatch.parser().parseFrom(response, offset, length);
      if (batch.getHoldsSnapshot() && !context.options().hasGroup()) {
        heldToken = batch.getToken();
      }
    } catch (InvalidProtocolBufferException e) {
      context.onFailure().accept(e);
    }
  }

  /** Releases the snapshot once the handler's output is durable, if a later run may need it. */
  void releaseSnapshot() {
    String token = heldToken;
    if (token != null) {
      heldToken = null;
      CompletableFuture<?> flush =
          context.options().isResumable()
              ? flusher.flushOutput()
              : CompletableFuture.completedFuture(null);
      CompletableFuture<@Nullable Void> done = new CompletableFuture<>();
      lastRelease = done;
      flush.whenCompleteAsync(
          (result, failure) -> {
            if (failure == null) {
              sendRelease(new GroupCalls(context), token, ATTEMPT_COUNT, done);
            } else {
              context.onFailure().accept(failure);
              done.complete(null);
            }
          },
          context.getIoExecutor());
    }
  }

  /** Runs {@code action} once no release is in progress. */
  void runAfterRelease(Runnable action) {
    lastRelease.thenRun(action);
  }

  private static void sendRelease(
      GroupCalls calls, String token, int attemptCount, CompletableFuture<@Nullable Void> done) {
    calls.call(
        ConsumerGroupsGrpc.getReleaseSnapshotMethod(),
        ReleaseSnapshotRequest.newBuilder().setToken(token).build(),
        response -> done.complete(null),
        error -> {
          if (attemptCount > 1) {
            sendRelease(calls, token, attemptCount - 1, done);
          } else {
            done.complete(null);
          }
        });
  }
}

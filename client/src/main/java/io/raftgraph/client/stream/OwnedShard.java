package io.raftgraph.client.stream;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.AcknowledgeRequest;
import io.raftgraph.protocol.v1.ConsumerGroupsGrpc;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ShardAssignment;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One ownership of a shard by a group member, from {@code onAssigned} to the last acknowledgement.
 */
final class OwnedShard {
  private static final Logger LOG = LoggerFactory.getLogger(OwnedShard.class);
  private static final int FINAL_ACKNOWLEDGE_ATTEMPT_COUNT = 3;

  private final ConsumerContext context;
  private final GroupCalls calls;
  private final OutputFlusher flusher;
  private final ShardAssignment assignment;
  private final ShardSubscription subscription;
  private final CompletableFuture<@Nullable Void> released = new CompletableFuture<>();
  private @Nullable ResumeToken acknowledged;
  private boolean isAssigning = true;
  private boolean isAcknowledging;
  private boolean isReleasing;

  OwnedShard(
      ConsumerContext context,
      GroupCalls calls,
      OutputFlusher flusher,
      ShardAssignment assignment) {
    this.flusher = flusher;
    this.context = context;
    this.calls = calls;
    this.assignment = assignment;
    this.subscription =
        new ShardSubscription(
            context, flusher, assignment.getShard(), assignment.getEpoch(), null, null);
  }

  ShardAssignment getAssignment() {
    return assignment;
  }

  boolean hasStarted() {
    return subscription.getStarted().isDone();
  }

  boolean hasEnded() {
    return subscription.getEnded().isDone() && !subscription.isFenced();
  }

  boolean isFenced() {
    return subscription.isFenced();
  }

  CompletableFuture<@Nullable Void> getReleased() {
    return released;
  }

  void start() {
    context.runHandler(
        () -> context.options().handler().onAssigned(assignment.getShard()),
        () -> {
          isAssigning = false;
          if (isReleasing) {
            revoke();
          } else {
            subscription.connect();
          }
        });
  }

  /** Acknowledges what the handler has finished, or releases the shard if it is fenced. */
  void saveProgress() {
    if (subscription.isFenced()) {
      release();
    } else if (!isAcknowledging && !isReleasing) {
      isAcknowledging = true;
      acknowledge(1, () -> isAcknowledging = false);
    }
  }

  /** Stops the stream, calls {@code onRevoked}, and acknowledges what the handler has finished. */
  void release() {
    if (!isReleasing) {
      isReleasing = true;
      if (!isAssigning) {
        revoke();
      }
    }
  }

  private void revoke() {
    subscription.stop();

    subscription
        .getEnded()
        .thenRun(
            () ->
                context.runHandler(
                    () -> context.options().handler().onRevoked(assignment.getShard()),
                    () ->
                        acknowledge(
                            FINAL_ACKNOWLEDGE_ATTEMPT_COUNT, () -> released.complete(null))));
  }

  private void acknowledge(int attemptCount, Runnable onDone) {
    String token = subscription.getHandledToken();
    if (token == null || subscription.isFenced() || isAcknowledged(ResumeToken.decode(token))) {
      onDone.run();
      return;
    }
    flusher
        .flushOutput()
        .whenCompleteAsync(
            (result, failure) -> {
              if (failure == null) {
                sendAcknowledgement(token, attemptCount, onDone);
              } else {
                context.onFailure().accept(failure);
                onDone.run();
              }
            },
            context.getIoExecutor());
  }

  private void sendAcknowledgement(String token, int attemptCount, Runnable onDone) {
    AcknowledgeRequest request =
        AcknowledgeRequest.newBuilder()
            .setGroup(context.options().template().getGroup())
            .setShard(assignment.getShard())
            .setEpoch(assignment.getEpoch())
            .setToken(token)
            .build();
    calls.call(
        ConsumerGroupsGrpc.getAcknowledgeMethod(),
        request,
        response -> {
          acknowledged = ResumeToken.decode(token);
          onDone.run();
        },
        error -> {
          if (Errors.isTransient(error.getCode()) && attemptCount > 1) {
            acknowledge(attemptCount - 1, onDone);
          } else {
            handleAcknowledgeFailure(error);
            onDone.run();
          }
        });
  }

  private void handleAcknowledgeFailure(RaftGraphException error) {
    if (error.getCode() == ErrorCode.FENCED) {
      subscription.fence();
    } else if (!Errors.isTransient(error.getCode())) {
      context.onFailure().accept(error);
    } else if (isReleasing) {
      LOG.warn(
          "The last token of shard {} was not saved, so changes will repeat: {}",
          assignment.getShard(),
          error.getMessage());
    }
  }

  /**
   * A token expires only when a change after its sequence does, so an equal one needs no write,
   * unless it releases a snapshot or belongs to a newer one.
   */
  private boolean isAcknowledged(ResumeToken token) {
    return acknowledged != null
        && acknowledged.sequence() == token.sequence()
        && acknowledged.run() == token.run()
        && acknowledged.catchUpPinId() == token.catchUpPinId()
        && Objects.equals(acknowledged.snapshotCursor(), token.snapshotCursor());
  }
}

package io.raftgraph.client.stream;

import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.ResetGroupRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import java.time.Instant;

/** Where a consumer starts on a shard for which it has no token. */
public final class StartPosition {
  private static final long MAX_DELAY_MS = 60_000;

  private final SubscribeRequest request;

  private StartPosition(SubscribeRequest.Builder request) {
    this.request = request.build();
  }

  /** Starts at the oldest retained change. */
  public static StartPosition earliest() {
    return new StartPosition(SubscribeRequest.newBuilder().setFrom(From.EARLIEST));
  }

  /**
   * Starts at the end: every change saved after {@link ConsumerBuilder#start} returns is delivered.
   */
  public static StartPosition latest() {
    return new StartPosition(SubscribeRequest.newBuilder().setFrom(From.LATEST));
  }

  /** Starts with every row of a snapshot, and continues with the changes after that snapshot. */
  public static StartPosition snapshot() {
    return new StartPosition(SubscribeRequest.newBuilder().setFrom(From.SNAPSHOT));
  }

  /** Starts at the first change that was committed at or after {@code time}. */
  public static StartPosition atTime(Instant time) {
    return new StartPosition(SubscribeRequest.newBuilder().setFromTimeMs(time.toEpochMilli()));
  }

  /** Sets the start fields of {@code target}. */
  public void applyTo(ResetGroupRequest.Builder target) {
    target.setFrom(request.getFrom());
    if (request.hasFromTimeMs()) {
      target.setFromTimeMs(request.getFromTimeMs());
    }
  }

  boolean isLatest() {
    return request.getFrom() == From.LATEST;
  }

  /** Returns whether a later start could skip retained changes. A time is often a relative one. */
  boolean dependsOnStartTime() {
    return isLatest() || request.hasFromTimeMs();
  }

  /** Returns for how long a node may delay this start, because its time is in the future. */
  long getDelayMs() {
    return Math.min(
        Math.max(0, request.getFromTimeMs() - System.currentTimeMillis()), MAX_DELAY_MS);
  }

  void applyTo(SubscribeRequest.Builder target) {
    target.mergeFrom(request);
  }

  void applyTo(JoinGroupRequest.Builder target) {
    target.setFrom(request.getFrom());
    if (request.hasFromTimeMs()) {
      target.setFromTimeMs(request.getFromTimeMs());
    }
  }
}

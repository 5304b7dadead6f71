package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetryQueueTest {
  private static final int TIMEOUT_MS = 10_000;
  private static final int MAX_REFUSED_BYTES = 8 << 20;
  private static final ErrorDetail OVERLOADED = Errors.createDetail(ErrorCode.OVERLOADED, "");

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<PendingCall> resumedCalls = new ArrayList<>();
  private final List<PendingCall> expiredCalls = new ArrayList<>();
  private long nowMs = MonotonicClock.getTimeMs();
  private final RetryQueue queue =
      new RetryQueue(
          channel.eventLoop(),
          MAX_REFUSED_BYTES,
          () -> nowMs,
          resumedCalls::add,
          expiredCalls::add);

  @BeforeEach
  void freezeTime() {
    channel.freezeTime();
  }

  @Test
  void everyTenthSuccessResumesTheOldestRefusedRead() {
    List<PendingCall> olderReads = refuseReads(10_000);
    List<PendingCall> newerReads = refuseReads(10_000);
    assertThat(resumedCalls).hasSize(20);

    recordSuccesses(10 * (olderReads.size() - 20));
    assertThat(Set.copyOf(resumedCalls).equals(Set.copyOf(olderReads))).isTrue();

    recordSuccesses(10 * newerReads.size());
    assertThat(resumedCalls.size()).isEqualTo(20_000);
    advanceTime(2 * TIMEOUT_MS);
    assertThat(resumedCalls.size()).isEqualTo(20_000);
    assertThat(expiredCalls).isEmpty();
  }

  @Test
  void budgetGrowsAfterTheLastRefusalAndShrinksAtTheNext() {
    refuseReads(1000);
    advanceTime(950);
    resumedCalls.clear();

    recordSuccesses(100);
    assertThat(resumedCalls).hasSize(50);

    PendingCall read = createRead();
    queue.addCall(read, read.recordFailure(OVERLOADED, nowMs));
    recordSuccesses(100);
    assertThat(resumedCalls).hasSize(60);
  }

  @Test
  void lastingOverloadShedsReadsBeyondTheMemoryLimitAndEndsEveryCall() {
    List<PendingCall> reads = refuseReads(MAX_REFUSED_BYTES / createRead().getMemoryBytes());
    assertThat(expiredCalls).isEmpty();

    refuseReads(1000);
    assertThat(expiredCalls.size()).isGreaterThan(500);

    advanceTime(10 * TIMEOUT_MS);
    assertThat(resumedCalls.size() + expiredCalls.size()).isEqualTo(reads.size() + 1000);
    assertThat(queue.removeAllCalls()).isEmpty();
  }

  @Test
  void timersOfRefusedCallsAreSlowAndSuccessfulRetriesDrainTheBacklog() {
    refuseReads(2000);
    advanceTime(2000);
    assertThat(resumedCalls.size()).isBetween(20, 600);

    for (int index = 0; index < resumedCalls.size(); index++) {
      queue.recordSuccess(resumedCalls.get(index));
    }

    assertThat(resumedCalls).hasSize(2000);
  }

  /** Returns after the backoff of the reads. */
  private List<PendingCall> refuseReads(int count) {
    List<PendingCall> reads = Stream.generate(RetryQueueTest::createRead).limit(count).toList();
    for (PendingCall read : reads) {
      queue.addCall(read, read.recordFailure(OVERLOADED, nowMs));
    }
    advanceTime(100);
    return reads;
  }

  private void recordSuccesses(int count) {
    Stream.generate(RetryQueueTest::createRead).limit(count).forEach(queue::recordSuccess);
  }

  private void advanceTime(long durationMs) {
    nowMs += durationMs;
    channel.advanceTimeBy(durationMs, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
  }

  private static PendingCall createRead() {
    return new PendingCall(CallType.GET, 0, new byte[0], TIMEOUT_MS, null);
  }
}

package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClusterTimeEstimateTest {
  private long monotonicTimeMs;
  private long wallTimeMs;
  private final ClusterClock clock = new ClusterClock(() -> monotonicTimeMs, () -> wallTimeMs);

  @Test
  void estimateAdvancesWithTheMonotonicClock() {
    assertThat(clock.getClusterTimeMs()).isZero();
    clock.observeTime(5_000);
    monotonicTimeMs += 300;
    wallTimeMs -= 3_600_000;
    assertThat(clock.getClusterTimeMs()).isEqualTo(5_300);
  }

  @Test
  void reportThatWaitedDuringAPauseCountsOnlyOnceItIsConfirmed() {
    clock.observeTime(5_000);
    monotonicTimeMs += 600_000;
    wallTimeMs += 600_000;

    clock.observeTime(5_001);
    assertThat(clock.getClusterTimeMs()).isEqualTo(605_000);

    monotonicTimeMs += 2_000;
    wallTimeMs += 2_000;
    clock.observeTime(7_001);
    assertThat(clock.getClusterTimeMs()).isEqualTo(7_001);
  }

  @Test
  void retryRequestHasATimeAlthoughTheEstimateWasUnknown() {
    clock.observeTime(5_000);
    wallTimeMs += 3_600_000;
    CompletableFuture<WriteResponse> result = new CompletableFuture<>();
    ResponseHandler handler =
        TypedCall.of(WriteRequest.getDefaultInstance(), false)
            .createHandler(result, Runnable::run, clock);

    monotonicTimeMs += 100;
    wallTimeMs += 100;
    clock.observeTime(3_605_100);
    handler.onError(Errors.createDetail(ErrorCode.OUTCOME_UNKNOWN, "scripted"));

    var failure = (IncompleteWriteException) result.handle((response, error) -> error).join();
    assertThat(failure.getRetryRequest().getFirstAttemptTimeMs()).isEqualTo(3_605_000);
  }

  @Test
  void estimateIsUnknownFromASuspensionUntilTheNextReport() {
    clock.observeTime(5_000);
    wallTimeMs += 3_600_000;
    assertThat(clock.getClusterTimeMs()).isZero();
    clock.observeTime(3_605_000);
    assertThat(clock.getClusterTimeMs()).isEqualTo(3_605_000);
  }
}

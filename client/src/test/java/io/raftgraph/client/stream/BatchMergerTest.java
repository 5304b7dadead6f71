package io.raftgraph.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.StreamBatch;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BatchMergerTest {
  private static final byte[] CHANGES = encodeBatch(StreamBatch.Type.CHANGES);
  private static final byte[] HEARTBEAT = encodeBatch(StreamBatch.Type.HEARTBEAT);
  private static final List<byte[]> BACKLOG = Collections.nCopies(1000, CHANGES);

  private long nowNs;
  private final BatchMerger merger = new BatchMerger(() -> nowNs);

  @Test
  void trailingHeartbeatStaysReplaceable() {
    assertThat(runMerge(merger.openMerge(0, List.of(HEARTBEAT, CHANGES, HEARTBEAT)), 0))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT_BEGIN", "SNAPSHOT_ROWS", "SNAPSHOT_END", "END", "ERROR"})
  void otherBatchTypesEndAMerge(StreamBatch.Type type) {
    assertThat(runMerge(merger.openMerge(0, List.of(CHANGES, encodeBatch(type), CHANGES)), 0))
        .isOne();
  }

  @Test
  void mergeDoesNotExceedTheDefaultBatchSize() {
    assertThat(runMerge(merger.openMerge((32 << 10) - 3 * CHANGES.length, BACKLOG), 0))
        .isEqualTo(3);
  }

  @Test
  void openMergesDivideTheTimeLimit() {
    BatchMerger.Merge first = merger.openMerge(0, BACKLOG);
    assertThat(runMerge(merger.openMerge(0, List.of()), 100)).isZero();

    assertThat(runMerge(merger.openMerge(0, BACKLOG), 100)).isEqualTo(5);
    first.finishMerge();
    assertThat(runMerge(merger.openMerge(0, BACKLOG), 100)).isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "300, 3", "60000, 50"})
  void mergeLastsAsLongAsItsWaitAndAtMostFiveSeconds(long waitMs, int expectedCount) {
    assertThat(runMergeAfterWait(merger.openMerge(0, BACKLOG), waitMs, 100))
        .isEqualTo(expectedCount);
  }

  private int runMerge(BatchMerger.Merge merge, long batchDurationMs) {
    return runMergeAfterWait(merge, 1000, batchDurationMs);
  }

  private int runMergeAfterWait(BatchMerger.Merge merge, long waitMs, long batchDurationMs) {
    nowNs += TimeUnit.MILLISECONDS.toNanos(waitMs);
    merge.startTimer();
    while (merge.takeBatch() != null) {
      nowNs += TimeUnit.MILLISECONDS.toNanos(batchDurationMs);
    }
    return merge.finishMerge();
  }

  private static byte[] encodeBatch(StreamBatch.Type type) {
    return StreamBatch.newBuilder().setType(type).setToken("token").build().toByteArray();
  }
}

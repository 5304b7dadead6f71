package io.raftgraph.engine.stream.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryReaderTest {
  private static final long LOOP_RATE_KIB = 65_536;

  @ParameterizedTest
  @CsvSource({
    "1, 1, 65536",
    "0.5, 1, 8192",
    "0.25, 10, 1024",
    "0.25, 100, 2000",
    "0.25, 8000, 16384"
  })
  void snapshotRateYieldsUnlessItsReadersWouldTimeOut(
      double share, int readerCount, long expectedRateKib) {
    long baseRate = HistoryReader.computeSnapshotRate(LOOP_RATE_KIB << 10, share, readerCount);

    assertThat((long) (share * baseRate)).isEqualTo(expectedRateKib << 10);
  }
}

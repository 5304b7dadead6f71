package io.raftgraph.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.store.Slice;
import org.junit.jupiter.api.Test;

class TailCacheTest {
  private static final int CAPACITY_BYTES = 10_000;

  private final TailCache cache = new TailCache();

  @Test
  void keepsTheNewestEntriesWithinItsCapacity() {
    for (int index = 1; index <= 5000; index++) {
      cache.appendEntry(index, 7, true, "%0100d".formatted(index).getBytes(UTF_8), CAPACITY_BYTES);
    }

    assertThat(cache.findBlock(4800)).isNull();
    for (int index = 4960; index <= 5000; index++) {
      assertThat(
              requireNonNull(cache.findBlock(index)).getPayload(index, new Slice()).toUtf8String())
          .isEqualTo("%0100d".formatted(index));
    }
  }

  @Test
  void restartsAfterAGapInIndexes() {
    cache.appendEntry(1, 1, true, new byte[1], CAPACITY_BYTES);
    cache.appendEntry(9, 2, true, new byte[1], CAPACITY_BYTES);

    assertThat(cache.findBlock(2)).isNull();
    assertThat(requireNonNull(cache.findBlock(9)).getTerm(9)).isEqualTo(2);
  }
}

package io.raftgraph.bulk.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import org.junit.jupiter.api.Test;

class TemporaryFilesTest {
  /**
   * The holes of a sparse file are not in the page cache, and a store into one can raise SIGBUS.
   */
  @Test
  void everyPageIsWrittenBeforeItIsMapped() {
    try (Arena arena = Arena.ofConfined()) {
      assertThat(TemporaryFiles.mapLongs(100_000, arena).isLoaded()).isTrue();
    }
  }
}

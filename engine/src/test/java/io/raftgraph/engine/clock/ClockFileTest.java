package io.raftgraph.engine.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockFileTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 4000"})
  void earlierVersionIsReadAndReplaced(byte version, long expectedDeletionLimitMs) {
    SimulatedFileSystem disk = new SimulatedFileSystem();
    ByteBuffer content = Buffers.allocate(33).put(version).putLong(5000).putLong(~5000L);
    if (version == 2) {
      content.putLong(4000).putLong(~4000L);
    }
    try (StorageFile stored = disk.open("clock", FileSystem.OpenMode.WRITE)) {
      stored.write(0, content.flip());
    }
    ClockFile file = new ClockFile(disk);
    assertThat(file.readTimes())
        .isEqualTo(new ClockFile.Times(5000, expectedDeletionLimitMs, 0, 0));

    file.writeTimes(new ClockFile.Times(7000, 6000, 8000, 9));
    assertThat(file.readTimes()).isEqualTo(new ClockFile.Times(7000, 6000, 8000, 9));
  }
}

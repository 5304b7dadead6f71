package io.raftgraph.engine.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import org.junit.jupiter.api.Test;

class ExpiryTimeFileTest {
  @Test
  void versionOneIsReadAndReplaced() {
    SimulatedFileSystem disk = new SimulatedFileSystem();
    try (StorageFile stored = disk.open("clock", FileSystem.OpenMode.WRITE)) {
      stored.write(0, Buffers.allocate(17).put((byte) 1).putLong(5000).putLong(~5000L).flip());
    }
    ExpiryTimeFile file = new ExpiryTimeFile(disk);
    assertThat(file.readTimes()).isEqualTo(new ExpiryTimeFile.Times(5000, 0));

    file.writeTimes(new ExpiryTimeFile.Times(7000, 6000));
    assertThat(file.readTimes()).isEqualTo(new ExpiryTimeFile.Times(7000, 6000));
  }
}

package io.raftgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.storage.file.LocalFileSystem;
import io.raftgraph.storage.segment.LogEntry;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recovers a WAL in a child process whose heap is smaller than the WAL. */
class WalReplayMemoryTest {
  private static final int ENTRY_COUNT = 400;
  private static final int ENTRY_BYTES = 256 << 10;

  @Test
  void replayRetainsNoEntryThatTheSegmentsHold(@TempDir Path directory) throws Exception {
    FakeStorageHost host = openStorage(directory);
    ShardLog log = host.getLog(0);
    log.appendHardState(new byte[1]);
    byte[] payload = new byte[ENTRY_BYTES];
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      LogEntry entry = new LogEntry(index, 1, (byte) 0, payload);
      log.appendEntry(entry);
      host.runUntilIdle();
      log.commitEntry(entry, 0);
    }
    host.storage.close();

    ChildJvm.createWithHeapLimit(64).runMain(getClass(), directory);
  }

  public static void main(String[] arguments) {
    ShardLog log = openStorage(Path.of(arguments[0])).getLog(0);
    assertThat(log.isCurrent()).isTrue();
    assertThat(log.getUncommittedEntries().getLast().index()).isEqualTo(ENTRY_COUNT);
  }

  private static FakeStorageHost openStorage(Path directory) {
    return new FakeStorageHost(
        new LocalFileSystem(directory.resolve("data")),
        new LocalFileSystem(directory.resolve("witness")),
        new StorageOptions(16 << 20, 1 << 30, 16 << 20, true),
        new Random(ProcessHandle.current().pid()));
  }
}

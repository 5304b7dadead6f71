package io.raftgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.storage.file.LocalFileSystem;
import io.raftgraph.storage.segment.LogEntry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the storage in a child process that uses up its file descriptors. */
class DescriptorExhaustionTest {
  private static final int ENTRY_COUNT = 40;

  @Test
  void storageWaitsForADescriptorAndKeepsItsWitness(@TempDir Path directory) throws Exception {
    ChildJvm.createWithDescriptorLimit(512).runMain(getClass(), directory);

    FakeStorageHost host = openStorage(directory);
    assertThat(host.getLog(0).isCurrent()).isTrue();
    assertThat(host.readAllEntries(0)).hasSize(2 * ENTRY_COUNT);
    host.storage.close();
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    FakeStorageHost host = openStorage(directory);
    host.getLog(0).appendHardState(new byte[1]);
    commitEntries(host);

    Thread writer = Thread.ofPlatform().unstarted(() -> commitEntries(host));
    List<FileChannel> channels = new ArrayList<>();
    try {
      while (true) {
        channels.add(FileChannel.open(directory));
      }
    } catch (IOException _) {
      writer.start();
    }
    while (writer.isAlive() && writer.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    for (FileChannel channel : channels) {
      channel.close();
    }
    writer.join();
  }

  private static FakeStorageHost openStorage(Path directory) {
    return new FakeStorageHost(
        new LocalFileSystem(directory.resolve("data")),
        new LocalFileSystem(directory.resolve("witness")),
        FakeStorageHost.TINY_FILES,
        new Random(ProcessHandle.current().pid()));
  }

  private static void commitEntries(FakeStorageHost host) {
    ShardLog log = host.getLog(0);
    for (int count = 0; count < ENTRY_COUNT; count++) {
      LogEntry entry =
          new LogEntry(log.getSegments().getLastIndex() + 1, 1, (byte) 0, new byte[200]);
      log.appendEntry(entry);
      host.runUntilIdle();
      log.commitEntry(entry, 0);
    }
  }
}

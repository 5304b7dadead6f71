package io.raftgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.LocalFileSystem;
import io.raftgraph.storage.segment.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every lookup of one file fails, as on ext4 after a bit of its inode has flipped. */
class DamagedInodeTest {
  private static final int ENTRY_COUNT = 40;
  private static final Set<String> LOOKUPS = Set.of("open", "exists", "rename", "delete");

  private final Random random = new Random(1);
  @TempDir Path directory;
  private FileSystem disk;
  private FileSystem witness;
  private FakeStorageHost host;

  @BeforeEach
  void writeLog() {
    disk = new LocalFileSystem(directory);
    witness = new LocalFileSystem(directory.resolve("witness"));
    startNode(disk);
    commitEntries();
    host.storage.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"shards/0", "wal"})
  void nodeStartsAndReusesTheNameOfTheFile(String parent) throws IOException {
    String path = parent + "/" + disk.list(parent).getFirst();
    FileSystem damagedDisk = damageInode(path);

    startNode(damagedDisk);

    assertThat(host.storage.getDamagedPaths()).contains(path);
    assertThat(host.getLog(0).isCurrent() && host.readAllEntries(0).size() < ENTRY_COUNT).isFalse();
    commitEntries();
    host.storage.close();
    startNode(damagedDisk);
    assertThat(host.storage.getDamagedPaths()).isEmpty();
    assertThat(host.getLog(0).isCurrent()).isTrue();
    host.storage.close();
  }

  @Test
  void interruptedRebuildKeepsTheIntactFiles() {
    disk.rename("shards/0", "shards/0.rebuilding");

    startNode(disk);

    assertThat(host.readAllEntries(0)).hasSize(ENTRY_COUNT);
    assertThat(host.getLog(0).isCurrent()).isTrue();
    host.storage.close();
  }

  private FileSystem damageInode(String damagedPath) throws IOException {
    Object inode = Files.getAttribute(directory.resolve(damagedPath), "fileKey");
    return (FileSystem)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {FileSystem.class},
            (_, method, arguments) -> {
              if (LOOKUPS.contains(method.getName())) {
                Path file = directory.resolve((String) arguments[0]);
                if (Files.exists(file) && Files.getAttribute(file, "fileKey").equals(inode)) {
                  IOException cause = new IOException("Bad message");
                  throw arguments[arguments.length - 1] instanceof FileSystem.OpenMode mode
                          && mode.isReadOnly()
                      ? new CorruptFileException((String) arguments[0], "it cannot be read", cause)
                      : new UncheckedIOException(cause);
                }
              }
              return method.invoke(disk, arguments);
            });
  }

  private void startNode(FileSystem fileSystem) {
    host = new FakeStorageHost(fileSystem, witness, FakeStorageHost.TINY_FILES, random);
  }

  private void commitEntries() {
    ShardLog log = host.getLog(0);
    log.appendHardState(new byte[1]);
    for (int count = 0; count < ENTRY_COUNT; count++) {
      LogEntry entry =
          new LogEntry(log.getSegments().getLastIndex() + 1, 1, (byte) 0, new byte[200]);
      log.appendEntry(entry);
      host.runUntilIdle();
      log.commitEntry(entry, 0);
    }
  }
}

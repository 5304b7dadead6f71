package io.raftgraph.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.LocalFileSystem;
import io.raftgraph.storage.file.SmallFiles;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.simulation.SimulatedCrashError;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import io.raftgraph.storage.wal.WalRecovery.DiskState;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeStorageTest {
  private static final byte[] HARD_STATE = {7};

  private static final StorageOptions UNREPLICATED =
      new StorageOptions(16 << 10, 32 << 10, 2 << 10, false);

  private final Random random = new Random(1);
  private final SimulatedFileSystem disk = new SimulatedFileSystem();
  private final SimulatedFileSystem witness = new SimulatedFileSystem();
  private FakeStorageHost host =
      new FakeStorageHost(disk, witness, FakeStorageHost.TINY_FILES, random);

  @Test
  void realFilesSurviveARestart(@TempDir Path directory) {
    FileSystem localDisk = new LocalFileSystem(directory.resolve("data"));
    FileSystem localWitness = new LocalFileSystem(directory.resolve("witness"));
    host = new FakeStorageHost(localDisk, localWitness, FakeStorageHost.TINY_FILES, random);
    commitEntries(40);
    assertThatThrownBy(
            () -> new FakeStorageHost(localDisk, localWitness, FakeStorageHost.TINY_FILES, random))
        .hasMessageContaining("in use");
    host.storage.close();

    host = new FakeStorageHost(localDisk, localWitness, FakeStorageHost.TINY_FILES, random);
    assertThat(host.getLog(0).isCurrent()).isTrue();
    assertThat(host.readAllEntries(0)).hasSize(40);
    host.storage.close();
  }

  @Test
  void rolledBackDiskStaysNotCurrentAcrossRestarts() {
    commitEntries(5);
    SimulatedFileSystem.Image image = disk.captureImage();
    commitEntries(1);
    disk.restoreImage(image);

    assertThat(restartNode()).isEqualTo(DiskState.ROLLED_BACK);
    assertThat(restartNode()).isEqualTo(DiskState.CURRENT);
    assertThat(host.getLog(0).isCurrent()).isFalse();
    assertThat(host.readAllEntries(0)).hasSize(5);
  }

  @Test
  void diskFromAnEarlierStartIsRolledBack() {
    commitEntries(5);
    SimulatedFileSystem.Image image = disk.captureImage();
    restartNode();
    disk.restoreImage(image);
    assertThat(restartNode()).isEqualTo(DiskState.ROLLED_BACK);
  }

  @Test
  void failedSyncHaltsWithoutAcknowledgingAndDeletesTheWitness() {
    commitEntries(2);
    disk.failNextSync();
    long position = host.getLog(0).appendEntry(createEntry(3));
    host.runUntilIdle();
    assertThat(host.haltCause).hasMessageContaining("fsync");
    assertThat(host.getDurablePosition(0)).isLessThan(position);

    assertThat(restartNode()).isEqualTo(DiskState.UNCONFIRMED);
    int recoveredCount = host.readAllEntries(0).size();
    disk.losePower(random);
    restartNode();
    assertThat(host.readAllEntries(0)).hasSize(recoveredCount);
  }

  @Test
  void shardWithoutAMajorityNeitherLosesItsTailNorPinsTheWal() {
    host.getLog(1).appendHardState(HARD_STATE);
    host.getLog(1).appendEntry(createEntry(1));
    commitEntries(500);
    assertThat(disk.list("wal")).hasSizeLessThan(10);
    restartNode();
    assertThat(host.getLog(1).getHardState()).isEqualTo(HARD_STATE);
    assertThat(host.getLog(1).getUncommittedEntries()).hasSize(1);
  }

  @Test
  void missingSegmentMakesOnlyItsShardNotCurrent() {
    host.getLog(1).appendHardState(HARD_STATE);
    commitEntries(100);
    disk.delete("shards/0/" + disk.list("shards/0").get(2));

    assertThat(restartNode()).isEqualTo(DiskState.CURRENT);
    assertThat(host.getLog(0).isCurrent()).isFalse();
    assertThat(host.readAllEntries(0)).hasSizeBetween(1, 30);
    assertThat(host.getLog(1).isCurrent()).isTrue();
  }

  @Test
  void unreplicatedNodeRefusesToDropDamagedData() {
    commitEntries(100);
    disk.flipBit("shards/0/" + disk.list("shards/0").get(2), 1000);

    assertUnreplicatedStartIsRefused();
  }

  @Test
  void unreplicatedNodeRefusesAWalThatEndsBeforeItsWitness() {
    commitEntries(2);
    SimulatedFileSystem.Image image = disk.captureImage();
    commitEntries(1);
    disk.restoreImage(image);

    assertUnreplicatedStartIsRefused();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreplicatedNodeRefusesADamagedLastFrameAfterAPowerLoss(boolean isTruncated) {
    restartUnreplicatedNode();
    commitEntries(2);
    disk.losePower(random);
    witness.wipe();
    host = new FakeStorageHost(disk, witness, UNREPLICATED, random);
    assertThat(host.readAllEntries(0)).hasSize(2);
    host.getLog(0).commitEntry(createEntry(1), 0);
    host.getLog(0).commitEntry(createEntry(2), 0);
    commitEntries(1);
    disk.losePower(random);
    witness.wipe();
    String payload = new String(createEntry(3).payload(), ISO_8859_1);
    disk.captureImage()
        .files()
        .forEach(
            (path, content) -> {
              int offset = new String(content, ISO_8859_1).indexOf(payload);
              if (offset >= 0 && isTruncated) {
                try (StorageFile file = disk.open(path, FileSystem.OpenMode.WRITE)) {
                  file.truncate(offset);
                }
              } else if (offset >= 0) {
                disk.flipBit(path, (long) offset * Byte.SIZE);
              }
            });

    assertUnreplicatedStartIsRefused();

    disk.delete("wal.end");
    host = new FakeStorageHost(disk, witness, UNREPLICATED, random);
    assertThat(host.readAllEntries(0)).hasSize(2);
  }

  @Test
  void unreplicatedNodeRefusesAWalWithoutItsControlFile() {
    commitEntries(2);
    disk.delete("wal/control");
    witness.wipe();

    assertUnreplicatedStartIsRefused();
  }

  @Test
  void unreplicatedNodeRefusesAMissingWalBeforeItsFirstSegment() {
    restartUnreplicatedNode();
    commitEntries(2);
    disk.deleteRecursively("wal");
    witness.wipe();

    assertUnreplicatedStartIsRefused();
  }

  @Test
  void unreplicatedNodeOpensASegmentThatAnEarlierReleaseDeletedInPart() {
    commitEntries(60);
    createSnapshot();
    try (StorageFile file =
        disk.open("shards/0/" + disk.list("shards/0").getFirst(), FileSystem.OpenMode.WRITE)) {
      file.truncate(file.getSize() / 2);
    }

    restartUnreplicatedNode();
    restartUnreplicatedNode();

    assertThat(host.getLog(0).getSegments().getLastIndex()).isEqualTo(60);
  }

  @Test
  void unreplicatedNodeRefusesSegmentsWithoutAWal() {
    commitEntries(30);
    disk.deleteRecursively("wal");
    witness.wipe();

    assertUnreplicatedStartIsRefused();
  }

  @Test
  void truncatedSegmentBeforeTheSnapshotIsReported() {
    restartUnreplicatedNode();
    commitEntries(60);
    createSnapshot();
    SimulatedFileSystem.Image diskImage = disk.captureImage();
    SimulatedFileSystem.Image witnessImage = witness.captureImage();
    List<String> paths =
        disk.getFilePaths().stream().filter(path -> path.endsWith(".segment")).toList();
    assertThat(paths).hasSizeGreaterThan(3);

    for (String path : paths) {
      disk.restoreImage(diskImage);
      witness.restoreImage(witnessImage);
      try (StorageFile file = disk.open(path, FileSystem.OpenMode.WRITE)) {
        file.truncate(file.getSize() - 100);
      }

      assertUnreplicatedStartIsRefused();
      restartNode();
      assertThat(host.storage.getDamagedPaths()).containsExactly(path);
    }
  }

  @Test
  void powerLossDuringRetentionIsNotDamage() {
    commitEntries(60);
    createSnapshot();
    SimulatedFileSystem.Image diskImage = disk.captureImage();
    SimulatedFileSystem.Image witnessImage = witness.captureImage();

    for (int trial = 0; trial < 100; trial++) {
      disk.restoreImage(diskImage);
      witness.restoreImage(witnessImage);
      restartNode();
      disk.scheduleCrash(trial % 6);
      assertThatThrownBy(() -> host.getLog(0).getSegments().truncatePrefix(60))
          .isInstanceOf(SimulatedCrashError.class);
      disk.losePower(random);

      restartNode();
      assertThat(host.storage.getDamagedPaths()).isEmpty();
    }
  }

  /** Recovery reads only the name of a snapshot. */
  private void createSnapshot() {
    ShardLog log = host.getLog(0);
    log.getSegments().sync();
    SnapshotId id = new SnapshotId(log.getSegments().getLastIndex(), 1);
    SmallFiles.write(disk, log.getSnapshots().getPath(id), new byte[1]);
  }

  private void assertUnreplicatedStartIsRefused() {
    disk.crashProcess();
    List<String> paths = disk.getFilePaths();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(
              () ->
                  new FakeStorageHost(
                      disk, witness, new StorageOptions(4096, 4096, 4096, false), random))
          .isInstanceOf(CorruptFileException.class);
    }
    assertThat(disk.getFilePaths()).isEqualTo(paths);
  }

  @Test
  void fullDiskDelaysWritesAndLosesNothing() {
    commitEntries(30);
    disk.setCapacityBytes(disk.getUsedBytes());
    ShardLog log = host.getLog(0);
    LogEntry entry = createEntry(31);
    while (true) {
      long position = log.appendEntry(entry);
      host.runUntilIdle();
      if (host.getDurablePosition(0) < position) {
        break;
      }
      log.commitEntry(entry, 0);
      entry = createEntry(entry.index() + 1);
    }
    assertThat(host.storage.getWal().isStalled()).isTrue();

    disk.setCapacityBytes(SimulatedFileSystem.DEFAULT_CAPACITY_BYTES);
    host.storage.retryStalledWrites();
    host.runUntilIdle();
    log.commitEntry(entry, 0);
    commitEntries(50);
    assertThat(host.haltCause).isNull();
    disk.losePower(random);
    assertThat(restartNode()).isEqualTo(DiskState.CURRENT);
    assertThat(host.readAllEntries(0)).hasSize((int) entry.index() + 50);
  }

  @Test
  void repairedPrefixSupersedesAConflictingTail() {
    ShardLog log = host.getLog(0);
    log.appendHardState(HARD_STATE);
    log.appendEntry(createEntry(1));
    log.appendEntry(createEntry(2));
    host.runUntilIdle();
    log.getSegments().append(new LogEntry(1, 2, (byte) 0, new byte[1]), 0);
    log.getSegments().sync();

    restartNode();
    assertThat(host.readAllEntries(0)).extracting(LogEntry::term).containsExactly(2L);
    assertThat(host.getLog(0).isCurrent()).isTrue();
  }

  @Test
  void flippedBitNeverYieldsWrongEntriesOrACurrentReplicaWithLoss() {
    commitEntries(60);
    SimulatedFileSystem.Image diskImage = disk.captureImage();
    SimulatedFileSystem.Image witnessImage = witness.captureImage();
    int detectedCount = 0;
    for (int trial = 0; trial < 1000; trial++) {
      disk.restoreImage(diskImage);
      witness.restoreImage(witnessImage);
      List<String> paths = disk.getFilePaths();
      disk.flipRandomBit(paths.get(random.nextInt(paths.size())), random);
      restartNode();

      List<LogEntry> entries = host.readAllEntries(0);
      for (int index = 1; index <= entries.size(); index++) {
        assertThat(entries.get(index - 1).payload()).isEqualTo(createEntry(index).payload());
      }
      if (entries.size() < 60) {
        assertThat(host.getLog(0).isCurrent()).isFalse();
        detectedCount++;
      }
    }
    assertThat(detectedCount).isPositive();
  }

  @Test
  void unreadableFileIsReplacedAndNeverYieldsACurrentReplicaWithLoss() {
    commitEntries(60);
    SimulatedFileSystem.Image diskImage = disk.captureImage();
    SimulatedFileSystem.Image witnessImage = witness.captureImage();
    for (String path : diskImage.files().keySet()) {
      for (int offset : List.of(0, 300)) {
        disk.restoreImage(diskImage);
        witness.restoreImage(witnessImage);
        disk.markUnreadable(path, offset);

        restartNode();
        assertThat(host.readAllEntries(0).size() == 60 || !host.getLog(0).isCurrent())
            .as(path)
            .isTrue();
        commitEntries(20);
        assertThat(restartNode()).as(path).isEqualTo(DiskState.CURRENT);
        assertThat(host.getLog(0).isCurrent()).as(path).isTrue();
      }
    }
  }

  @Test
  void witnessWithoutAGenerationConfirmsNothing() {
    commitEntries(5);
    try (StorageFile file = witness.open("witness", FileSystem.OpenMode.WRITE)) {
      file.truncate(24);
    }

    assertThat(restartNode()).isEqualTo(DiskState.UNCONFIRMED);
    assertThat(host.readAllEntries(0)).hasSize(5);
  }

  private void restartUnreplicatedNode() {
    disk.crashProcess();
    host = new FakeStorageHost(disk, witness, UNREPLICATED, random);
  }

  private DiskState restartNode() {
    disk.crashProcess();
    host = new FakeStorageHost(disk, witness, FakeStorageHost.TINY_FILES, random);
    return host.storage.getDiskState();
  }

  private void commitEntries(int count) {
    ShardLog log = host.getLog(0);
    log.appendHardState(HARD_STATE);
    for (int i = 0; i < count; i++) {
      LogEntry entry = createEntry(log.getSegments().getLastIndex() + 1);
      log.appendEntry(entry);
      host.runUntilIdle();
      log.commitEntry(entry, 0);
    }
  }

  private static LogEntry createEntry(long index) {
    byte[] payload = new byte[200];
    new Random(index).nextBytes(payload);
    return new LogEntry(index, 1, (byte) 0, payload);
  }
}

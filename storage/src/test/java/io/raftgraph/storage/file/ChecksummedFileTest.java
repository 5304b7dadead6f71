package io.raftgraph.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.storage.simulation.SimulatedCrashError;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ChecksummedFileTest {
  @Property(tries = 500, seed = "1")
  void contentRoundTripsAndAnyDamageIsDetected(
      @ForAll byte[] content,
      @ForAll @IntRange(min = 1, max = 100) int chunkSize,
      @ForAll long seed) {
    SimulatedFileSystem disk = new SimulatedFileSystem();
    try (ChecksummedFileWriter writer = new ChecksummedFileWriter(disk, "file", chunkSize)) {
      writer.write(content);
      writer.commit();
    }
    try (Arena arena = Arena.ofConfined()) {
      assertThat(ChecksummedFile.map(disk, "file", arena).content().toArray(ValueLayout.JAVA_BYTE))
          .isEqualTo(content);
    }
    try (Arena arena = Arena.ofConfined();
        StorageFile file = disk.open("file", FileSystem.OpenMode.WRITE)) {
      Random random = new Random(seed);
      if (seed % 2 == 0) {
        disk.flipRandomBit("file", random);
      } else {
        file.truncate(random.nextLong(file.getSize()));
      }
      assertThatThrownBy(() -> ChecksummedFile.map(disk, "file", arena).verify())
          .isInstanceOf(CorruptFileException.class);
    }
  }

  @Property
  void syncsAreSmallerBesideLiveWrites(@ForAll boolean hasLiveWrites) {
    SimulatedFileSystem disk = new SimulatedFileSystem();
    byte[] content = new byte[(4 << 20) + (600 << 10)];
    new Random(1).nextBytes(content);
    List<Integer> syncedKibibytes = new ArrayList<>();
    ChecksummedFileWriter.SyncRunner syncRunner =
        sync -> {
          sync.run();
          syncedKibibytes.add((int) (disk.getUsedBytes() >> 10));
          return hasLiveWrites;
        };
    try (var writer = new ChecksummedFileWriter(disk, "file", 4096, syncRunner)) {
      writer.write(content);
      writer.commit();
    }
    assertThat(syncedKibibytes)
        .isEqualTo(
            hasLiveWrites
                ? List.of(512, 1024, 1536, 2048, 2560, 3072, 3584, 4096, 4608)
                : List.of(512, 2048, 4096));
    disk.losePower(new Random(1));
    assertThat(SmallFiles.read(disk, "file")).isEqualTo(content);
  }

  @Property(tries = 300, seed = "1")
  void replacementIsAtomicUnderPowerLoss(
      @ForAll @IntRange(max = 8) int mutationCount, @ForAll long seed) {
    SimulatedFileSystem disk = new SimulatedFileSystem();
    SmallFiles.write(disk, "file", new byte[1000]);
    disk.scheduleCrash(mutationCount);
    List<Integer> expectedLengths = List.of(2000);
    try {
      SmallFiles.write(disk, "file", new byte[2000]);
    } catch (SimulatedCrashError e) {
      expectedLengths = List.of(1000, 2000);
    }
    disk.losePower(new Random(seed));
    assertThat(SmallFiles.read(disk, "file").length).isIn(expectedLengths);
  }
}

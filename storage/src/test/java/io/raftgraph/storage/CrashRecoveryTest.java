package io.raftgraph.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.simulation.SimulatedCrashError;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Random appends, overwrites and commits, interrupted at arbitrary file operations. */
class CrashRecoveryTest {
  private static final int SHARD_COUNT = 3;

  /** The log and the hard state, which is a term, after the append at {@code position}. */
  private record Version(long position, long term, List<LogEntry> entries) {}

  /** The first version is durable; recovery must return it or a later one. */
  private static final class ShardModel {
    final List<Version> versions = new ArrayList<>(List.of(new Version(0, 0, List.of())));

    void dropSupersededVersions(long durablePosition) {
      while (versions.size() > 1 && versions.get(1).position() <= durablePosition) {
        versions.removeFirst();
      }
    }
  }

  @Property(tries = 300, seed = "1")
  void recoveryKeepsEverythingThatWasReportedDurable(@ForAll long seed) {
    Random random = new Random(seed);
    SimulatedFileSystem disk = new SimulatedFileSystem();
    SimulatedFileSystem witness = new SimulatedFileSystem();
    List<ShardModel> models = Stream.generate(ShardModel::new).limit(SHARD_COUNT).toList();
    for (int round = 0; round < 12; round++) {
      disk.scheduleCrash(random.nextInt(random.nextBoolean() ? 30 : 600));
      try {
        FakeStorageHost host =
            new FakeStorageHost(disk, witness, FakeStorageHost.TINY_FILES, random);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
          verifyRecoveredShard(host, shard, models.get(shard));
        }
        for (int step = 0; step < 600; step++) {
          int shard = random.nextInt(SHARD_COUNT);
          runOperation(host.getLog(shard), models.get(shard), random);
          host.runRandomStep();
          models.get(shard).dropSupersededVersions(host.getDurablePosition(shard));
        }
        assertThat(host.haltCause).isNull();
      } catch (SimulatedCrashError expected) {
        disk.crashProcess();
      }
      // The witness survives here even a power loss, so it checks that nothing durable was lost.
      if (random.nextBoolean()) {
        disk.losePower(random);
      } else {
        disk.crashProcess();
      }
    }
  }

  private static void runOperation(ShardLog log, ShardModel model, Random random) {
    Version latest = model.versions.getLast();
    List<LogEntry> durable = model.versions.getFirst().entries();
    int commitIndex = (int) log.getSegments().getLastIndex();
    int choice = random.nextInt(20);
    if (choice == 0 || latest.term() == 0) {
      long term = latest.term() + 1;
      model.versions.add(
          new Version(
              log.appendHardState(Long.toString(term).getBytes(UTF_8)), term, latest.entries()));
    } else if (choice < 7) {
      int keptCount = latest.entries().size();
      if (keptCount > 0 && latest.entries().getLast().term() < latest.term()) {
        keptCount = random.nextInt(commitIndex, keptCount + 1);
      }
      byte[] payload = new byte[random.nextInt(random.nextInt(40) == 0 ? 20_000 : 300)];
      random.nextBytes(payload);
      List<LogEntry> entries = new ArrayList<>(latest.entries().subList(0, keptCount));
      entries.add(new LogEntry(keptCount + 1, latest.term(), (byte) 0, payload));
      model.versions.add(new Version(log.appendEntry(entries.getLast()), latest.term(), entries));
    } else if (commitIndex < durable.size()
        && model.versions.stream()
            .allMatch(version -> version.entries().contains(durable.get(commitIndex)))) {
      log.commitEntry(durable.get(commitIndex), 0);
    }
  }

  private static void verifyRecoveredShard(FakeStorageHost host, int shard, ShardModel model) {
    byte[] hardState = host.getLog(shard).getHardState();
    Version recovered =
        new Version(
            0,
            hardState == null ? 0 : Long.parseLong(new String(hardState, UTF_8)),
            host.readAllEntries(shard));
    assertThat(model.versions.stream().map(CrashRecoveryTest::describeVersion))
        .contains(describeVersion(recovered));
    assertThat(host.getLog(shard).isCurrent()).isEqualTo(hardState != null);
    model.versions.clear();
    model.versions.add(recovered);
  }

  private static String describeVersion(Version version) {
    return version.term()
        + ":"
        + version.entries().stream()
            .map(
                entry ->
                    entry.index() + "/" + entry.term() + "/" + Arrays.hashCode(entry.payload()))
            .toList();
  }
}

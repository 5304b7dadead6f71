package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ArchiveFormat;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.backup.Archiver;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.bulk.archive.store.DirectoryStore;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Archives that are copied in part, or that have two writers. */
class ArchiveCopyTest {
  private static final Archiver.Options OPTIONS =
      new Archiver.Options(Duration.ofDays(1), Duration.ofDays(1), 1 << 30);

  @Test
  void copyWithoutItsLastIncrementsRestoresOnlyToANamedTime() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      ArchiveOperator operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      ArchiveTest.catchUp(cluster, operator);
      ArchiveTest.catchUp(cluster, operator);
      RestorePoint earlier = RestorePoint.findLatest(Archive.openComplete(operator.store));
      for (int count = 0; count < 20; count++) {
        putVertex(cluster, count);
        ArchiveTest.catchUp(cluster, operator);
      }
      ChainReader reader = Archive.openComplete(operator.store).listChains().getLast();
      long lastNumber = reader.findLastNumber();
      ObjectStore copy = copyArchive(operator, Map.of());

      for (long number = lastNumber; number > earlier.last().getNumber(); number--) {
        copy.deleteObjects(ArchiveFormat.getIncrementKey(reader.chain(), number));
        assertIncomplete(copy, ArchiveFormat.getIncrementKey(reader.chain(), lastNumber));
      }

      assertThat(RestorePoint.findAt(Archive.open(copy), earlier.timeMs()).ends())
          .isEqualTo(earlier.ends());
      assertThatThrownBy(() -> RestorePoint.findAt(Archive.open(copy), earlier.timeMs() + 1))
          .hasMessageContaining("it covers");
      assertThatThrownBy(() -> createArchiver(cluster, operator, copy, 1))
          .hasMessageContaining("incomplete");
      copy.deleteObjects(ArchiveFormat.HEAD);
      assertIncomplete(copy, ArchiveFormat.HEAD);
    }
  }

  @Test
  void copyWithoutTheLastManifestOrTheEndOfAnEarlierChainIsRefused() {
    try (BlockingCluster cluster = new BlockingCluster(3, Map.of())) {
      ArchiveOperator operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      ArchiveTest.catchUp(cluster, operator);
      ArchiveTest.catchUp(cluster, operator);
      Map<String, byte[]> earlierFiles = operator.disk.captureImage().files();
      cluster.crashNode(2, Duration.ofHours(1));
      cluster.crashNode(3, Duration.ofHours(1));
      var _ = cluster.forceLeader(1);
      cluster.wipeNodes(2, 3);
      ArchiveTest.catchUp(cluster, operator);
      Archive archive = Archive.openComplete(operator.store);
      assertThat(archive.listChains()).hasSize(2);
      ChainReader first = archive.listChains().getFirst();

      for (String key :
          List.of(
              ArchiveFormat.getManifestKey(archive.manifestNumber()),
              ArchiveFormat.getIncrementKey(first.chain(), first.findLastNumber()))) {
        ObjectStore copy = copyArchive(operator, earlierFiles);
        copy.deleteObjects(key);
        assertIncomplete(copy, key);
      }
    }
  }

  @Test
  void manifestFromBeforeAPruningRestoresTheTimesThatRemain() {
    try (BlockingCluster cluster = new BlockingCluster(4, Map.of())) {
      ArchiveOperator operator =
          new ArchiveOperator(
              cluster.cluster,
              new Archiver.Options(Duration.ofSeconds(2), Duration.ofSeconds(2), 1 << 30));
      for (int count = 0; count < 100; count++) {
        for (int shard = 0; shard < BlockingCluster.SHARD_COUNT; shard++) {
          VertexId vertex = BlockingCluster.findVertex("account", shard);
          cluster.write(List.of(Mutations.putVertex(vertex, Map.of("n", count))));
        }
        var _ =
            cluster.call(
                EdgeTtl.newBuilder().setLabel("paid").setTtlMs(3_600_000 + count).build(),
                EdgeTtl.parser());
        ArchiveTest.catchUp(cluster, operator);
      }
      Archive earlier = Archive.open(operator.store);
      operator.pruneArchive();
      Archive pruned = Archive.open(operator.store);
      assertThat(pruned.manifest().getChains(0).getFirstIncrement()).isGreaterThan(40);

      long timeMs =
          RestorePoint.findRange(earlier.listChains().getLast()).orElseThrow().earliestMs();
      assertThat(RestorePoint.findAt(earlier, timeMs).ends())
          .isEqualTo(RestorePoint.findAt(pruned, timeMs).ends());
      earlier.listChains().getLast().verifyObjects(ArchiveOperator.TASKS);
    }
  }

  /** An expected failure: nothing in such a copy differs from the archive at that earlier time. */
  @Test
  void copyThatWasNeverUpdatedIsACompleteEarlierArchive() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      ArchiveOperator operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      ArchiveTest.catchUp(cluster, operator);
      ObjectStore copy = copyArchive(operator, Map.of());
      ArchiveTest.catchUp(cluster, operator);

      assertThat(RestorePoint.findLatest(Archive.openComplete(copy)).timeMs())
          .isLessThan(RestorePoint.findLatest(Archive.openComplete(operator.store)).timeMs());
    }
  }

  /** As on S3, no lock excludes the second writer. It runs while the first is between two calls. */
  @Test
  void oneOfTwoWritersStopsAndTheArchiveStaysIntact() {
    Archiver.Options options =
        new Archiver.Options(Duration.ofMillis(500), Duration.ofMillis(300), 1 << 30);
    try (BlockingCluster cluster = new BlockingCluster(2, Map.of())) {
      ArchiveOperator operator = new ArchiveOperator(cluster.cluster, options);
      Random random = new Random(1);
      int conflictCount = 0;
      for (int trial = 0; trial < 25; trial++) {
        ObjectStore store = new DirectoryStore(new SimulatedFileSystem(), "archive");
        store.prepareWrites();
        List<BulkException> conflicts = new ArrayList<>();
        AtomicInteger remainingCallCount = new AtomicInteger(random.nextInt(20 + 20 * trial));
        Runnable runSecondWriter =
            () -> {
              if (remainingCallCount.getAndDecrement() == 0) {
                runWriter(cluster, operator, removeLock(store, () -> {}), 2, 15, conflicts);
              }
            };
        runWriter(cluster, operator, removeLock(store, runSecondWriter), 1, 40, conflicts);

        assertThat(remainingCallCount).hasValueLessThan(0);
        assertThat(conflicts).hasSizeLessThan(2);
        Archive archive = Archive.openComplete(store);
        var _ = RestorePoint.findLatest(archive);
        archive.listChains().forEach(chain -> chain.verifyObjects(ArchiveOperator.TASKS));
        new ArchiveChecker(cluster.cluster).checkIncrements(archive);
        conflictCount += conflicts.size();
      }
      // A first writer that has not yet opened the archive continues that of the second.
      assertThat(conflictCount).isGreaterThan(20);
    }
  }

  private static void runWriter(
      BlockingCluster cluster,
      ArchiveOperator operator,
      ObjectStore store,
      int seed,
      int roundCount,
      List<BulkException> conflicts) {
    try {
      Archiver archiver = createArchiver(cluster, operator, store, seed);
      for (int round = 0; round < roundCount; round++) {
        putVertex(cluster, round);
        cluster.runFor(Duration.ofMillis(100));
        var _ = archiver.copyLogs();
        archiver.copySnapshots();
        archiver.pruneArchive(cluster.getTrueTimeMs());
      }
    } catch (BulkException e) {
      conflicts.add(e);
    }
  }

  private static ObjectStore removeLock(ObjectStore store, Runnable beforeCall) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              beforeCall.run();
              try {
                return method.getName().equals("prepareWrites")
                    ? null
                    : method.invoke(store, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private static Archiver createArchiver(
      BlockingCluster cluster, ArchiveOperator operator, ObjectStore store, int seed) {
    return operator.createArchiver(store, new Random(cluster.getTrueTimeMs() + seed));
  }

  private static void putVertex(BlockingCluster cluster, int value) {
    cluster.write(
        List.of(Mutations.putVertex(BlockingCluster.findVertex("account", 0), Map.of("n", value))));
  }

  /** Copies the archive over {@code earlierFiles}. */
  private static ObjectStore copyArchive(
      ArchiveOperator operator, Map<String, byte[]> earlierFiles) {
    Map<String, byte[]> files = new HashMap<>(earlierFiles);
    files.putAll(operator.disk.captureImage().files());
    SimulatedFileSystem disk = new SimulatedFileSystem();
    disk.createDirectories(DirectoryStore.WORK_DIRECTORY);
    ObjectStore copy = new DirectoryStore(disk, "copy");
    files.forEach(copy::replaceObject);
    return copy;
  }

  private static void assertIncomplete(ObjectStore store, String missingKey) {
    assertThatThrownBy(() -> Archive.openComplete(store))
        .hasMessageContaining("incomplete: copy/" + missingKey + " is missing");
  }
}

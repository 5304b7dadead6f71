package io.raftgraph.testing.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.MethodDescriptor;
import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.NodeCaller;
import io.raftgraph.bulk.archive.backup.Archiver;
import io.raftgraph.bulk.archive.restore.AreaCaller;
import io.raftgraph.bulk.archive.restore.Promotions;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.bulk.archive.restore.Restorer;
import io.raftgraph.bulk.archive.restore.Standby;
import io.raftgraph.bulk.archive.store.DirectoryStore;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.archive.RestoreArea;
import io.raftgraph.engine.archive.RestoreFounding;
import io.raftgraph.engine.lifecycle.EdgeExpiry;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.PrepareInitRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.server.founding.FoundingProtocol;
import io.raftgraph.server.peer.DiscoveryHistory;
import io.raftgraph.storage.simulation.SimulatedCrashError;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import io.raftgraph.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Restores and standbys with a crash, or a second run, at each of their steps. */
class RestoreRunTest {
  private static final int SHARD_COUNT = 1;
  private static final VertexId VERTEX = BlockingCluster.findVertex("account", 0);

  private final BlockingCluster cluster = new BlockingCluster(1, 3, SHARD_COUNT, 3, Map.of());
  private final ArchiveOperator operator =
      new ArchiveOperator(
          cluster.cluster,
          new Archiver.Options(Duration.ofSeconds(1), Duration.ofSeconds(5), 1 << 30));
  private final Random random = new Random(1);

  /** The nodes of a new cluster. The address of each is its index. */
  private final class Target {
    final List<SimulatedFileSystem> disks;
    final List<RestoreArea> areas = new ArrayList<>();

    Target(int nodeCount) {
      disks = Stream.generate(SimulatedFileSystem::new).limit(nodeCount).toList();
      restartNodes();
    }

    void restartNodes() {
      areas.clear();
      for (SimulatedFileSystem disk : disks) {
        disk.crashProcess();
        areas.add(new RestoreArea(disk, cluster.cluster.settings, Runnable::run));
      }
    }

    /** {@code beforeCall} receives the number of earlier calls. */
    Restorer createRestorer(IntConsumer beforeCall) {
      AreaCaller caller = new AreaCaller(address -> areas.get(Integer.parseInt(address)));
      return new Restorer(
          new NodeCaller() {
            private int callCount;

            @Override
            public <Q, R> R callNode(String address, MethodDescriptor<Q, R> method, Q request) {
              beforeCall.accept(callCount++);
              return caller.callNode(address, method, request);
            }
          },
          Restorer.createMap(listNodes(disks.size()), SHARD_COUNT, disks.size(), random),
          node -> String.valueOf(node.getId() - 1),
          ArchiveOperator.TASKS,
          random);
    }

    ClusterMap restoreLatest(IntConsumer beforeCall) {
      return createRestorer(beforeCall)
          .restoreFiles(Archive.open(operator.store), findLatest(), Restorer.Mode.RESTORE);
    }

    /** Sends Init to the lowest node, and returns whether that has accepted it. */
    boolean foundCluster(ClusterMap map) {
      try {
        areas.getFirst().beginFounding(map.getClusterId(), () -> {});
        return true;
      } catch (RaftGraphException e) {
        return false;
      }
    }
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void repetitionAfterACrashInTheFoundingHasTheArchivedEntries() {
    setTtl("paid", 3_600_000);
    archiveWrites();
    RestorePoint earlier = findLatest();
    setTtl("paid", 0);
    setTtl("used", 3_600_000);
    setTtl("viewed", 3_600_000);
    putValue("later");
    archiveWrites();

    boolean hasCrashed = true;
    for (int mutationCount = 0; hasCrashed; mutationCount++) {
      Target target = new Target(1);
      SimulatedFileSystem disk = target.disks.getFirst();
      ClusterMap map =
          target
              .createRestorer(_ -> {})
              .restoreFiles(Archive.open(operator.store), earlier, Restorer.Mode.RESTORE);
      target.areas.getFirst().close();
      hasCrashed =
          runUntilCrash(
              disk,
              mutationCount,
              () -> {
                var _ = RestoreFounding.prepareReplicas(disk, cluster.cluster.settings, map);
                // The engine opens its WAL before it stores the map.
                disk.createDirectories("wal");
                try (var file = disk.open("wal/control", SimulatedFileSystem.OpenMode.WRITE)) {
                  file.write(0, ByteBuffer.allocate(8));
                }
              });
      target.restartNodes();
      var _ = runUntilCrash(disk, random.nextInt(30), () -> target.restoreLatest(_ -> {}));
      target.restartNodes();

      var _ = target.restoreLatest(_ -> {});

      assertThat(disk.list("wal")).isEmpty();
      try (ShardState metadata = target.areas.getFirst().loadState(SHARD_COUNT, SHARD_COUNT)) {
        assertThat(EdgeExpiry.decodeTtls(metadata.listSystemValues(SystemKeys.EDGE_TTL_PREFIX)))
            .map(EdgeTtl::getLabel)
            .containsExactly("used", "viewed");
      }
    }
  }

  @Test
  void runThatFoundsTheClusterHasTheFilesOfAllNodes() {
    putValue("value");
    archiveWrites();
    int foundedCount = 0;
    for (int step = 0; step < 30; step++) {
      int pausedCall = step;
      for (boolean hasOtherFinished : List.of(false, true)) {
        Target target = new Target(3);
        List<ClusterMap> otherMaps = new ArrayList<>();
        List<ClusterMap> foundedMaps = new ArrayList<>();
        if (hasOtherFinished) {
          otherMaps.add(target.restoreLatest(_ -> {}));
        }
        try {
          ClusterMap map =
              target.restoreLatest(
                  call -> {
                    if (call == pausedCall) {
                      ClusterMap other =
                          hasOtherFinished ? otherMaps.getFirst() : target.restoreLatest(_ -> {});
                      Stream.of(other).filter(target::foundCluster).forEach(foundedMaps::add);
                    }
                  });
          Stream.of(map).filter(target::foundCluster).forEach(foundedMaps::add);
        } catch (RaftGraphException e) {
          assertThat(e.getCode()).isIn(ErrorCode.FENCED, ErrorCode.CONDITION_FAILED);
        }

        assertThat(foundedMaps).hasSize(1);
        for (RestoreArea area : target.areas) {
          assertThatCode(() -> area.checkFounding(foundedMaps.getFirst().getClusterId()))
              .as("a pause before call %d", pausedCall)
              .doesNotThrowAnyException();
        }
        foundedCount += foundedMaps.equals(otherMaps) ? 1 : 0;
      }
    }
    assertThat(foundedCount).as("foundings of the finished run").isPositive();
  }

  @Test
  void repetitionWithoutTheLowestNodeIgnoresTheMapOfThatNode() {
    archiveWrites();
    for (boolean restartsNode : List.of(false, true)) {
      Target target = new Target(3);
      FoundingProtocol protocol = createProtocol(target.disks.get(1), 7);
      ClusterMap first = prepareMap(protocol, target.restoreLatest(_ -> {}), List.of(1, 2, 3));
      ClusterMap staged = target.restoreLatest(_ -> {});
      if (restartsNode) {
        target.restartNodes();
        protocol = createProtocol(target.disks.get(1), 8);
      }
      RestoreArea area = target.areas.get(1);

      protocol.acceptSeedMap(first, false, new DiscoveryHistory(1), area);
      assertThat(protocol.getDecision()).isNotDone();

      ClusterMap second = prepareMap(protocol, staged, List.of(2, 3));
      protocol.acceptSeedMap(second, false, new DiscoveryHistory(1), area);
      assertThat(protocol.getDecision())
          .isCompletedWithValue(
              new FoundingProtocol.Decision(FoundingProtocol.StartMode.CREATE, second));
      assertThatThrownBy(() -> target.restoreLatest(_ -> {}))
          .hasMessageContaining("already in a cluster");
    }
  }

  /** Returns the protocol of a process of node 2. */
  private static FoundingProtocol createProtocol(SimulatedFileSystem disk, long initNonce) {
    return new FoundingProtocol(
        listNodes(2).getLast(), disk, new SimulatedFileSystem(), () -> 0, initNonce);
  }

  private static ClusterMap prepareMap(
      FoundingProtocol protocol, ClusterMap map, List<Integer> nodeIds) {
    PrepareInitRequest request =
        PrepareInitRequest.newBuilder()
            .setRestoredClusterId(map.getClusterId())
            .addAllNodes(nodeIds)
            .build();
    return map.toBuilder().addInitNonces(protocol.prepareInit(request)).build();
  }

  @Test
  void standbyDropsAnErasedValueWithItsNextSnapshot() {
    archiveWrites();
    putValue("secret@example.com");
    archiveWrites();
    RestorePoint earlier = findLatest();
    cluster.write(List.of(Mutations.withErasure(Mutations.deleteVertex(VERTEX))));
    cluster.runFor(Duration.ofSeconds(6));
    archiveWrites();
    archiveWrites();
    putValue("later");
    archiveWrites();

    boolean hasCrashed = true;
    for (int mutationCount = 0; hasCrashed; mutationCount++) {
      Target target = new Target(1);
      SimulatedFileSystem disk = target.disks.getFirst();
      target
          .createRestorer(_ -> {})
          .stageFiles(Archive.open(operator.store), earlier, Restorer.Mode.STANDBY);
      Standby standby = new Standby(operator.store, target.createRestorer(_ -> {}));
      var _ = standby.copyLogs();
      hasCrashed = runUntilCrash(disk, mutationCount, standby::copySnapshots);
      if (hasCrashed) {
        target.restartNodes();
        standby = new Standby(operator.store, target.createRestorer(_ -> {}));
        var _ = standby.copyLogs();
        standby.copySnapshots();
      }

      var _ = target.restoreLatest(_ -> {});
      assertThat(disk.captureImage().files().values())
          .map(content -> new String(content, ISO_8859_1))
          .noneMatch(content -> content.contains("secret@"))
          .anyMatch(content -> content.contains("later"));
    }
  }

  @Test
  void standbyRetriesATransferThatAPruningHasOvertaken() {
    archiveWrites();
    Runnable prune =
        () -> {
          putValue("value");
          for (int round = 0; round < 5; round++) {
            cluster.runFor(Duration.ofSeconds(3));
            archiveWrites();
          }
          operator.pruneArchive();
        };
    IntConsumer pruneOnce = call -> Stream.of(prune).filter(_ -> call == 0).forEach(Runnable::run);
    Standby standby = new Standby(operator.store, new Target(1).createRestorer(pruneOnce));

    assertThatThrownBy(standby::copyLogs).hasMessageStartingWith("UNAVAILABLE");
    assertThat(standby.copyLogs()).isTrue();
    assertThat(standby.getCompleteTimeMs()).isEqualTo(findLatest().timeMs());
  }

  @Test
  void outdatedCopyDoesNotReplaceTheLaterFilesOfAStandby() {
    archiveWrites();
    SimulatedFileSystem copy = new SimulatedFileSystem();
    copy.restoreImage(operator.disk.captureImage());
    putValue("value");
    archiveWrites();
    Restorer restorer = new Target(1).createRestorer(_ -> {});
    var _ = new Standby(operator.store, restorer).copyLogs();

    restorer.requireCurrentArchive(operator.store);
    assertThatThrownBy(() -> restorer.requireCurrentArchive(new DirectoryStore(copy, "copy")))
        .hasMessageContaining("outdated copy");
  }

  @Test
  void damagedStagedSnapshotIsSentAgain() {
    putValue("value");
    archiveWrites();
    Target target = new Target(3);
    var _ = new Standby(operator.store, target.createRestorer(_ -> {})).copyLogs();
    SimulatedFileSystem disk = target.disks.getLast();
    String path =
        disk.getFilePaths().stream()
            .filter(name -> name.endsWith(".snapshot"))
            .findAny()
            .orElseThrow();
    disk.flipBit(path, 8L * disk.captureImage().files().get(path).length - 1);

    assertThat(target.foundCluster(target.restoreLatest(_ -> {}))).isTrue();
  }

  @Test
  void restoresOfOneArchiveGetDifferentEpochs() {
    archiveWrites();

    assertThat(Stream.generate(() -> new Target(1).restoreLatest(_ -> {})).limit(3))
        .map(ClusterMap::getRestoreEpoch)
        .doesNotHaveDuplicates();
  }

  @Test
  void promotionIsRefusedWhileThePrimaryChangesItsGraph() {
    archiveWrites();
    RestorePoint earlier = findLatest();
    long startTimeMs = cluster.getTrueTimeMs();
    archiveWrites();
    Promotions.requireStoppedPrimary(earlier, findLatest(), startTimeMs);
    putValue("value");
    archiveWrites();

    assertThatThrownBy(() -> Promotions.requireStoppedPrimary(earlier, findLatest(), startTimeMs))
        .hasMessageContaining("two clusters would accept writes");
    // These changes precede the command, so the archiver has only caught up.
    Promotions.requireStoppedPrimary(earlier, findLatest(), cluster.getTrueTimeMs());
  }

  @Test
  @ExpectedFailure("a primary whose archiver is down accepts writes after a promotion")
  void primaryRefusesWritesAfterAPromotion() {
    archiveWrites();
    operator.stopArchiver(false);
    Target target = new Target(1);
    var _ = target.foundCluster(target.restoreLatest(_ -> {}));

    assertThatThrownBy(() -> putValue("lost")).isInstanceOf(RaftGraphException.class);
  }

  @Test
  void promotionKeepsAnAbsentNodeThatItsReplicasNeed() {
    assertThat(Promotions.selectNodes(listNodes(2), listNodes(3), 4, 3)).isEqualTo(listNodes(3));
    assertThat(Promotions.selectNodes(listNodes(3), listNodes(4), 4, 3)).isEqualTo(listNodes(3));
    assertThat(Promotions.selectNodes(listNodes(1), listNodes(3), 4, 3)).isEqualTo(listNodes(1));
  }

  private static List<NodeInfo> listNodes(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(id -> NodeInfo.newBuilder().setId(id).setRack("rack-" + id).build())
        .toList();
  }

  /** Returns whether {@code disk} has crashed, and then loses its power in half of the calls. */
  private boolean runUntilCrash(SimulatedFileSystem disk, int mutationCount, Runnable action) {
    disk.scheduleCrash(mutationCount);
    try {
      action.run();
      disk.scheduleCrash(Integer.MAX_VALUE);
      return false;
    } catch (SimulatedCrashError e) {
      if (random.nextBoolean()) {
        disk.losePower(random);
      }
      return true;
    }
  }

  private RestorePoint findLatest() {
    return RestorePoint.findLatest(Archive.open(operator.store));
  }

  private void archiveWrites() {
    ArchiveTest.catchUp(cluster, operator);
  }

  private void putValue(String value) {
    cluster.write(List.of(Mutations.putVertex(VERTEX, Map.of("value", value))));
  }

  private void setTtl(String label, long ttlMs) {
    var _ =
        cluster.call(
            EdgeTtl.newBuilder().setLabel(label).setTtlMs(ttlMs).build(), EdgeTtl.parser());
  }
}

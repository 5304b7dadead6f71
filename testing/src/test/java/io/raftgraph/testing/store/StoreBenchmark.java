package io.raftgraph.testing.store;

import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.graph.state.FrozenState;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.FrozenGraph;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.graph.store.SnapshotSection;
import io.raftgraph.graph.store.SnapshotWriter;
import io.raftgraph.server.loop.MemoryThread;
import io.raftgraph.storage.file.ChecksummedFile;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.LocalFileSystem;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Times the store's share of the payments benchmark on one thread, with the data of one event loop
 * of the {@code box} profile: 8 replicas of 470,000 edges. The arguments are a scratch directory, a
 * {@link KeyFormat} and a {@link RiskCheckReads.Mode}.
 */
public final class StoreBenchmark {
  private static final int SHARD_COUNT = 8;

  private static final int ROUND_PAYMENT_COUNT = 180_000;
  private static final int CYCLE_PAYMENT_COUNT = 12;
  private static final int REPLICA_COUNT = 3;

  private final DataSet dataSet = new DataSet(1, 0.00625);
  private final Workload workload = new Workload(dataSet);
  private final ShardState[] shards =
      IntStream.range(0, SHARD_COUNT)
          .mapToObj(shard -> new ShardState(shard, SHARD_COUNT))
          .toArray(ShardState[]::new);
  private final PaymentEntries entries;
  private final RiskCheckReads reads;

  /** Stands for the other work of a loop cycle, which replaces half of the second-level cache. */
  private final byte[] evictionBuffer = new byte[512 << 10];

  private final LocalFileSystem fileSystem;
  private int nextPayment;

  private StoreBenchmark(Path directory, KeyFormat keyFormat, RiskCheckReads.Mode mode) {
    entries = new PaymentEntries(workload, shards, keyFormat, PropertyShape.PAYMENT);
    entries.loadDataSet();
    reads = new RiskCheckReads(dataSet, shards, keyFormat, mode);
    fileSystem = new LocalFileSystem(directory);
  }

  public static void main(String[] arguments) throws IOException {
    MemoryThread.start();
    StoreBenchmark benchmark =
        new StoreBenchmark(
            Path.of(arguments[0]),
            KeyFormat.valueOf(arguments[1]),
            RiskCheckReads.Mode.valueOf(arguments[2]));
    benchmark.takeCheckpoints();
    for (int round = 1; round <= 4; round++) {
      benchmark.runPayments();
    }
    benchmark.takeCheckpoints();
    RiskCheckReads reads = benchmark.reads;
    double checkCount = (double) benchmark.nextPayment / REPLICA_COUNT;
    System.out.printf(
        "%.1f items, %.1f cache hits and %.1f edges per check; hash of the output %x%n",
        (double) reads.itemCount / checkCount,
        (double) reads.cacheHitCount / checkCount,
        (double) reads.edgeCount / checkCount,
        reads.outputHash);
  }

  /** A loop leads a third of its replicas, so it serves one check for three applied payments. */
  private void runPayments() {
    long startNs = System.nanoTime();
    double applyUs = 0;
    double readUs = 0;
    double lookupUs = 0;
    for (int count = 1; count <= ROUND_PAYMENT_COUNT; count++, nextPayment++) {
      entries.addPayment(nextPayment);
      if (count % REPLICA_COUNT == 0) {
        lookupUs += measureUs(entries::lookUpLastChange);
        reads.addCheck(workload.getRiskCheck(nextPayment));
      }
      if (count % 1000 == 0) {
        entries.addMirrorProgress();
      }
      if (count % CYCLE_PAYMENT_COUNT == 0) {
        for (int index = 0; index < evictionBuffer.length; index += 64) {
          evictionBuffer[index]++;
        }
        readUs += measureUs(reads::runRequests);
        reads.startNextHop();
        applyUs += measureUs(entries.takeEntries());
      }
    }
    double checkCount = (double) ROUND_PAYMENT_COUNT / REPLICA_COUNT;
    // The time to build requests shows how fast a shared machine was during the round.
    double otherUs = (double) (System.nanoTime() - startNs) / 1e3 - readUs - lookupUs - applyUs;
    System.out.printf(
        "per payment: reads %.1f us, lookups %.1f us, applies %.1f us, other %.0f us%n",
        readUs / checkCount, lookupUs / checkCount, applyUs / checkCount, otherUs / checkCount);
  }

  private void takeCheckpoints() throws IOException {
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    double edgeCount = 0;
    double memoryBytes = 0;
    double fileBytes = 0;
    for (ShardState shard : shards) {
      edgeCount += (double) shard.getGraph().getEdgeCount(EdgeDirection.OUT);
      memoryBytes += (double) shard.getGraph().getMemoryBytes();
      fileBytes += (double) takeCheckpoint(shard);
    }
    double cpuNs =
        (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs);
    System.out.printf(
        "checkpoint, per edge: %.0f ns of CPU, %.1f B before, %.1f B after%n",
        cpuNs / edgeCount, memoryBytes / edgeCount, fileBytes / edgeCount);
  }

  private long takeCheckpoint(ShardState shard) throws IOException {
    try (FrozenState frozen = shard.freeze()) {
      long sizeBytes = writeSnapshot(frozen.graph(), Map.of(), fileSystem, "snapshot");
      Snapshot snapshot = mapSnapshot(fileSystem, "snapshot");
      shard.install(frozen, snapshot);
      snapshot.release();
      fileSystem.delete("snapshot");
      return sizeBytes;
    }
  }

  /** Returns the size of the file's content. */
  static long writeSnapshot(
      FrozenGraph graph,
      Map<String, SnapshotSection> sections,
      LocalFileSystem fileSystem,
      String path)
      throws IOException {
    try (var file =
        new ChecksummedFileWriter(fileSystem, path, ChecksummedFileWriter.DEFAULT_CHUNK_SIZE)) {
      SnapshotWriter writer = new SnapshotWriter(graph, sections, file);
      while (!writer.writeNext(Long.MAX_VALUE)) {}
      file.commit();
      return file.getPosition();
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // The snapshot's last reference closes the arena.
  static Snapshot mapSnapshot(LocalFileSystem fileSystem, String path) {
    Arena arena = Arena.ofShared();
    ChecksummedFile mapped = ChecksummedFile.map(fileSystem, path, arena);
    mapped.content().load();
    return Snapshot.open(mapped, arena::close);
  }

  static double measureUs(Runnable task) {
    long startNs = System.nanoTime();
    task.run();
    return (double) (System.nanoTime() - startNs) / 1e3;
  }
}

package io.raftgraph.testing.store;

import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.graph.state.FrozenState;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.storage.file.ChecksummedFile;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.LocalFileSystem;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.Map;

/**
 * Times, on one thread, the ways to bring a shard of 9.4 million edges up to date after 940,000
 * payments. The argument is a scratch directory. See journal/full-service.md.
 */
public final class CatchUpBenchmark {
  private static final int MISSED_PAYMENT_COUNT = 940_000;

  private CatchUpBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    LocalFileSystem fileSystem = new LocalFileSystem(Path.of(arguments[0]));
    ShardState shard = new ShardState(0, 1);
    PaymentEntries entries =
        new PaymentEntries(
            new Workload(new DataSet(1, 1.0 / 64)),
            new ShardState[] {shard},
            KeyFormat.values()[0],
            PropertyShape.PAYMENT);
    entries.loadDataSet();
    takeCheckpoint(shard, fileSystem);
    int payment = 0;
    for (int round = 0; round < 3; round++) {
      double applyUs = 0;
      for (int count = 1; count <= MISSED_PAYMENT_COUNT; count++) {
        entries.addPayment(payment++);
        if (count % 1000 == 0) {
          applyUs += StoreBenchmark.measureUs(entries.takeEntries());
        }
      }
      System.out.printf("apply the log: %.0f ms%n", applyUs / 1e3);
      measureInstall("delta", shard.getGraph().getDeltaBytes(), fileSystem);
      takeCheckpoint(shard, fileSystem);
      measureInstall("snapshot", shard.getGraph().getSnapshotBytes(), fileSystem);
    }
  }

  private static void takeCheckpoint(ShardState shard, LocalFileSystem fileSystem)
      throws IOException {
    long startNs = System.nanoTime();
    try (FrozenState frozen = shard.freeze()) {
      StoreBenchmark.writeSnapshot(frozen.graph(), Map.of(), fileSystem, "snapshot");
      System.out.printf("write a snapshot: %.0f ms%n", (System.nanoTime() - startNs) / 1e6);
      Snapshot snapshot = StoreBenchmark.mapSnapshot(fileSystem, "snapshot");
      shard.install(frozen, snapshot);
      snapshot.release();
      fileSystem.delete("snapshot");
    }
  }

  /** Writes, syncs, maps and verifies a file of {@code sizeBytes}, as its receiver would. */
  private static void measureInstall(String name, long sizeBytes, LocalFileSystem fileSystem) {
    long startNs = System.nanoTime();
    byte[] chunk = new byte[ChecksummedFileWriter.DEFAULT_CHUNK_SIZE];
    try (var file = new ChecksummedFileWriter(fileSystem, "copy", chunk.length);
        Arena arena = Arena.ofConfined()) {
      while (file.getPosition() < sizeBytes) {
        file.write(chunk);
      }
      file.commit();
      ChecksummedFile.map(fileSystem, "copy", arena).verify();
    }
    System.out.printf(
        "install the bytes of a %s, %d MB: %.0f ms%n",
        name, sizeBytes / 1_000_000, (System.nanoTime() - startNs) / 1e6);
    fileSystem.delete("copy");
  }
}

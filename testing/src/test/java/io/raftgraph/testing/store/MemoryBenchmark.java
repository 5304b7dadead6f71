package io.raftgraph.testing.store;

import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.graph.state.FrozenState;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Measures the memory of one replica of 9.4M edges, from a checkpoint until the log has grown by
 * half of the snapshot's size, when the next one is due at the latest. The arguments are a scratch
 * directory, a {@link KeyFormat} and a {@link PropertyShape}. A second run reuses the snapshot.
 */
public final class MemoryBenchmark {
  private static final int ENTRY_PAYMENT_COUNT = 100;
  private static final int SAMPLE_COUNT = 8;

  private MemoryBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    LocalFileSystem fileSystem = new LocalFileSystem(Path.of(arguments[0]));
    String path = arguments[1] + "-" + arguments[2];
    ShardState[] shards = {new ShardState(0, 1)};
    PaymentEntries entries =
        new PaymentEntries(
            new Workload(new DataSet(1, 1.0 / 64)),
            shards,
            KeyFormat.valueOf(arguments[1]),
            PropertyShape.valueOf(arguments[2]));
    if (!Files.exists(Path.of(arguments[0], path))) {
      entries.loadDataSet();
      printMemory("loaded into the delta", shards[0].getGraph());
      try (FrozenState frozen = shards[0].freeze()) {
        StoreBenchmark.writeSnapshot(frozen.graph(), frozen.sections(), fileSystem, path);
      }
    }
    shards[0].close();
    shards[0] = new ShardState(0, 1, StoreBenchmark.mapSnapshot(fileSystem, path));
    GraphStore graph = shards[0].getGraph();
    printMemory("after the checkpoint", graph);

    long startBytes = entries.getLogBytes();
    int payment = 0;
    for (int sample = 1; sample <= SAMPLE_COUNT; sample++) {
      long logBytes = graph.getSnapshotBytes() / 2 * sample / SAMPLE_COUNT;
      while (entries.getLogBytes() - startBytes < logBytes) {
        for (int count = 0; count < ENTRY_PAYMENT_COUNT; count++) {
          entries.addPayment(payment++);
        }
        entries.takeEntries().run();
      }
      printMemory("%d payments, %d MB of log".formatted(payment, logBytes / 1_000_000), graph);
    }
  }

  private static void printMemory(String phase, GraphStore graph) {
    long edgeCount = graph.getEdgeCount(EdgeDirection.OUT);
    System.out.printf(
        "%s: %d edges, delta %d MB, %.1f B per edge%n",
        phase,
        edgeCount,
        graph.getDeltaBytes() / 1_000_000,
        (double) graph.getMemoryBytes() / (double) edgeCount);
  }
}

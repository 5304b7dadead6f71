package io.raftgraph.testing.bulk;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.raftgraph.bench.cluster.ClusterControl;
import io.raftgraph.bench.cluster.ClusterShape;
import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.cluster.NodeCounters;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Zipf;
import io.raftgraph.cli.bench.LauncherOptions;
import io.raftgraph.cli.cluster.ClusterOptions;
import io.raftgraph.client.RaftGraphClient;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Times {@code bin/raftgraph import} of a CSV file of transfers into a new cluster of the {@code
 * box} profile, from the importer's launch to its exit. Run it in the root of a checkout.
 */
public final class ImportBenchmark implements Callable<Integer> {
  private static final int NODE_COUNT = 6;
  private static final int CORES_PER_NODE = 4;
  private static final int EDGES_PER_VERTEX = 15;
  private static final long FIRST_TIMESTAMP_MS = 1_700_000_000_000L;
  private static final int MAX_LATENESS_MS = 3_600_000;

  @Parameters(description = "The CSV file. It is generated if it does not exist.")
  Path file = Path.of("");

  @Option(names = "--rows", description = "The number of rows of the file.")
  int rowCount = 30_000_000;

  @Option(names = "--verify", description = "Runs raftgraph verify after the import.")
  boolean verifies;

  @Mixin LauncherOptions launcher = new LauncherOptions();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ImportBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!Files.exists(file)) {
      writeTransfers();
    }
    CpuPlan cpuPlan = CpuPlan.create(NODE_COUNT, CORES_PER_NODE);
    cpuPlan.pinGenerator();
    ClusterShape shape =
        new ClusterShape(NODE_COUNT, ClusterOptions.DEFAULT_SHARD_COUNT, cpuPlan.getNodeCpuLists());
    try (ClusterControl cluster = launcher.startCluster(shape);
        RaftGraphClient client = cluster.createClientBuilder().connect()) {
      String address = "--address=" + cluster.getGrpcAddresses().getFirst();
      NodeCounters counters = new NodeCounters();
      counters.addSample(client.getStatus());
      long startNs = System.nanoTime();
      long createdCount = runImport(address);
      double elapsedSeconds = (double) (System.nanoTime() - startNs) / 1e9;
      counters.addSample(client.getStatus());
      System.out.printf(
          "%d edges created in %.1f s: %.0f edges/s, %.1f us of server CPU per edge%n",
          createdCount,
          elapsedSeconds,
          (double) createdCount / elapsedSeconds,
          counters.getTotals().getOrDefault(NodeCounters.CPU_TIME_NS, 0.0) / 1e3 / rowCount);
      if (createdCount != rowCount) {
        return 1;
      }
      return verifies
          ? new ProcessBuilder("bin/raftgraph", "verify", address).inheritIO().start().waitFor()
          : 0;
    }
  }

  /** Returns the number of created edges. */
  private long runImport(String addressOption) throws IOException, InterruptedException {
    Process importer =
        new ProcessBuilder(
                "bin/raftgraph",
                "import",
                addressOption,
                "--edges=" + file,
                "--label=transfer",
                "--source=account:from",
                "--target=account:to",
                "--key=id",
                "--timestamp=time",
                "--timestamp-unit=ms",
                "--progress-file=" + file + ".progress.json",
                "--format=json")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    byte[] report = importer.getInputStream().readAllBytes();
    if (importer.waitFor() != 0) {
      throw new IOException("the import ended with exit code " + importer.exitValue());
    }
    return new ObjectMapper().readTree(report).path("created_count").asLong();
  }

  /** Both endpoints follow a Zipf distribution. Timestamps rise, but 5% of the rows are late. */
  private void writeTransfers() throws IOException {
    SplittableRandom random = new SplittableRandom();
    Keys keys = new DataSet(random.nextInt(), 0.001).getKeys();
    Zipf accounts = new Zipf(rowCount / EDGES_PER_VERTEX, 0.8);
    Supplier<String> nextAccount =
        () ->
            Keys.formatKey(
                keys.getVertexKey(VertexLabel.ACCOUNT, accounts.getRank(random.nextDouble())));
    try (Writer output = Files.newBufferedWriter(file)) {
      output.write("id,from,to,time,amount,channel,currency\n");
      for (int index = 0; index < rowCount; index++) {
        long key = keys.getEdgeKey(index);
        long latenessMs = random.nextInt(20) == 0 ? random.nextInt(MAX_LATENESS_MS) : 0;
        output.write(
            String.join(
                ",",
                Keys.formatKey(key),
                nextAccount.get(),
                nextAccount.get(),
                Long.toString(FIRST_TIMESTAMP_MS + 20L * index - latenessMs),
                Integer.toString(Keys.getAmount(key)),
                Keys.getChannel(key),
                Keys.getCurrency(key)));
        output.write('\n');
      }
    }
    // The file's writeback would otherwise compete with the nodes for the disk.
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.force(false);
    }
  }
}

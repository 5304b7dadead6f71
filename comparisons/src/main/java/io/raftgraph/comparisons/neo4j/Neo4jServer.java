package io.raftgraph.comparisons.neo4j;

import io.raftgraph.bench.cluster.BoltEndpoint;
import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.comparisons.harness.PeerProcesses;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.neo4j.driver.Driver;

/** One Neo4j process with the data set in its page cache, on the CPUs of all nodes. */
final class Neo4jServer implements AutoCloseable {
  /** Generous for the records of an edge and its six properties. */
  private static final long PAGE_CACHE_BYTES_PER_EDGE = 400;

  private final PeerProcesses processes = new PeerProcesses();
  private final Path home = processes.getDirectory();
  private final List<String> javaCommand;
  private final Driver driver;

  Neo4jServer(Path java, Path libraries, CpuPlan cpuPlan, DataSet dataSet, int threadCount)
      throws IOException, InterruptedException {
    javaCommand =
        List.of(
            "env",
            "NEO4J_HOME=" + home,
            "NEO4J_CONF=" + home,
            java.toString(),
            "-Xms8g",
            "-Xmx8g",
            "-XX:+AlwaysPreTouch",
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:+TrustFinalNonStaticFields",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "--add-opens=java.base/java.io=ALL-UNNAMED",
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "-cp",
            libraries + "/*");
    String address = "127.0.0.1:" + processes.getPort(0);
    Files.write(
        home.resolve("neo4j.conf"),
        List.of(
            "dbms.usage_report.enabled=false",
            "client.allow_telemetry=false",
            "dbms.security.auth_enabled=false",
            "server.http.enabled=false",
            "db.transaction.monitor.check.interval=200ms",
            "server.bolt.listen_address=" + address,
            "server.memory.pagecache.size="
                + Math.max(1L << 30, PAGE_CACHE_BYTES_PER_EDGE * dataSet.getTotalEdgeCount())));
    importDataSet(dataSet);
    processes.startProcess(
        cpuPlan.getNodeCpuLists(),
        createCommand(
            List.of(
                "org.neo4j.server.CommunityEntryPoint",
                "--home-dir=" + home,
                "--config-dir=" + home)));
    driver = new BoltEndpoint("bolt://" + address, null, null).openDriver(threadCount);
    processes.retryUntilReady(
        () -> {
          driver.verifyConnectivity();
          return driver.executableQuery("RETURN 1").execute();
        });
    for (VertexLabel label : VertexLabel.values()) {
      runStatement(
          "CREATE CONSTRAINT FOR (n:%s) REQUIRE n.key IS UNIQUE".formatted(label.getText()));
    }
    runStatement("MATCH (n)-[e]->() RETURN count(n.key), count(e.timestamp_ms), count(e.channel)");
  }

  Driver getDriver() {
    return driver;
  }

  @Override
  public void close() {
    driver.close();
    processes.close();
  }

  private void runStatement(String text) {
    driver.executableQuery(text).execute();
  }

  private List<String> createCommand(List<String> arguments) {
    List<String> command = new ArrayList<>(javaCommand);
    command.addAll(arguments);
    return command;
  }

  private void importDataSet(DataSet dataSet) throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "org.neo4j.cli.AdminTool",
                "database",
                "import",
                "full",
                "neo4j",
                "--id-type=integer"));
    arguments.add("--report-file=" + home.resolve("import.report"));
    for (VertexLabel label : VertexLabel.values()) {
      arguments.add("--nodes=" + label.getText() + "=" + writeVertices(dataSet, label));
    }
    for (EdgeLabel label : EdgeLabel.values()) {
      arguments.add("--relationships=" + label.getText() + "=" + writeEdges(dataSet, label));
    }
    processes.awaitSuccess(processes.startProcess(List.of(), createCommand(arguments)));
  }

  private Path writeVertices(DataSet dataSet, VertexLabel label) throws IOException {
    Path file = home.resolve(label.getText() + ".csv");
    Keys keys = dataSet.getKeys();
    try (Writer output = Files.newBufferedWriter(file)) {
      output.write(":ID(" + label.getText() + "),key,risk:long\n");
      for (int index = 0; index < dataSet.getVertexCount(label); index++) {
        output.write(
            index
                + ","
                + keys.formatVertexKey(label, index)
                + ","
                + keys.getInitialRisk(label, index)
                + "\n");
      }
    }
    return file;
  }

  private Path writeEdges(DataSet dataSet, EdgeLabel label) throws IOException {
    Path file = home.resolve(label.getText() + ".csv");
    Keys keys = dataSet.getKeys();
    try (Writer output = Files.newBufferedWriter(file)) {
      output.write(
          ":START_ID(%s),:END_ID(%s),key,timestamp_ms:long,amount:long,currency,channel,count:long\n"
              .formatted(label.getSourceLabel().getText(), label.getTargetLabel().getText()));
      for (int number = 0; number < dataSet.getEdgeCount(label); number++) {
        GeneratedEdge edge = dataSet.getEdge(label, number);
        long key = keys.getEdgeKey(edge.id());
        output.write(
            edge.source()
                + ","
                + edge.target()
                + ","
                + keys.formatEdgeKey(edge)
                + ","
                + edge.timestampMs());
        output.write(
            label.isPayment()
                ? ","
                    + Keys.getAmount(key)
                    + ","
                    + Keys.getCurrency(key)
                    + ","
                    + Keys.getChannel(key)
                    + ",\n"
                : label == EdgeLabel.USED ? ",,,,1\n" : ",,,,\n");
      }
    }
    return file;
  }
}

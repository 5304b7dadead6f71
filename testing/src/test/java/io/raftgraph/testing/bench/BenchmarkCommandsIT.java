package io.raftgraph.testing.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.raftgraph.cli.cluster.LocalCluster;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the demo and the benchmarks at a tiny size. Asserts their checks, not their speed. */
class BenchmarkCommandsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String TINY_OPTIONS =
      " --profile smoke --scale 0.00001 --shards 6 --consumers 10 --threads 2 --format json";

  @Test
  void demoFlagsTheRingAndFindsNoGap() {
    assertThat(runCommand("demo --duration 2s", 0))
        .contains("ALERT: ring mule-1 -> mule-2 -> mule-3 -> mule-1", "PASSED: no gap");
  }

  @Test
  void paymentsAreCheckedAcrossARackRestart() throws IOException {
    JsonNode report =
        new ObjectMapper()
            .readTree(
                runCommand(
                    "bench payments --rate 100 --warm-up 2s --duration 5s" + TINY_OPTIONS, 0));

    assertThat(report.get("violation_count").asInt()).isZero();
    assertThat(report.at("/answers/correct_count").asInt()).isPositive();
    assertThat(report.at("/latency/write/count").asInt()).isEqualTo(500);
    assertThat(report.at("/rack_failure/nodes")).hasSize(1);
    assertThat(report.at("/time_breakdown/0/loop_percent/0/compute").asDouble()).isPositive();
    assertThat(report.findValues("commit")).isNotEmpty();
    assertThat(report.get("cost")).allMatch(value -> value.asDouble() > 0);
  }

  @Test
  void nodeThatEndsByItselfFailsTheRunWithItsLog(@TempDir Path directory) throws Exception {
    String command =
        "bench payments --rate 50 --warm-up 0s --duration 5m --scenario steady --dir " + directory;
    FutureTask<CommandResult> run =
        new FutureTask<>(() -> CommandResult.run((command + TINY_OPTIONS).split(" ")));
    Thread.ofPlatform().start(run);
    Path clusterDirectory =
        await().atMost(TIMEOUT).until(() -> findClusterDirectory(directory), Objects::nonNull);
    // An index is declared only after the start of the cluster, which has its own check.
    Path logFile = clusterDirectory.resolve("node-2/server.log");
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> Files.readString(logFile).contains("state=READY"));

    LocalCluster.open(clusterDirectory, ClientCredentials.NONE).killNodes(List.of(2));

    assertThat(run.get().exitCode()).isNotZero();
    assertThat(run.get().toString()).contains("node 2 has stopped", "state=READY");
  }

  @Test
  void productionPaymentsAreCheckedWhileANodeIsSlow() throws IOException {
    JsonNode report =
        new ObjectMapper()
            .readTree(
                runCommand(
                    "bench payments --rate 100 --warm-up 1s --duration 2s --variant production --scenario slow-node --faults delay"
                        + TINY_OPTIONS,
                    0));

    assertThat(report.get("violation_count").asInt()).isZero();
    assertThat(report.at("/answers/correct_count").asInt()).isPositive();
    assertThat(report.at("/slow_nodes/0/fault").asText()).isEqualTo("DELAY");
  }

  @Test
  void cypherChecksAreCheckedBesideTheWrites() throws IOException {
    JsonNode report =
        new ObjectMapper()
            .readTree(
                runCommand(
                    "bench payments --cypher --rate 50 --warm-up 1s --duration 2s --variant production --scenario steady"
                        + TINY_OPTIONS,
                    0));

    assertThat(report.get("violation_count").asInt()).isZero();
    assertThat(report.at("/answers/correct_count").asInt()).isPositive();
    assertThat(report.at("/setup/cypher").asBoolean()).isTrue();
  }

  @Test
  void relaxedPaymentsAreCheckedAcrossABurst() throws IOException {
    JsonNode report =
        new ObjectMapper()
            .readTree(
                runCommand(
                    "bench payments --rate 50 --warm-up 0s --duration 5s --variant relaxed --scenario overload --burst-duration 1s"
                        + TINY_OPTIONS,
                    0));

    assertThat(report.get("violation_count").asInt()).isZero();
    assertThat(report.at("/overload/latency/write/count").asInt()).isEqualTo(150);
    assertThat(report.at("/setup/schema").asText()).contains("traversal_index");
  }

  @Test
  void consumersReceiveAnImportBesideThePayments() throws IOException {
    JsonNode report =
        new ObjectMapper()
            .readTree(
                runCommand(
                    "bench payments --rate 50 --warm-up 0s --duration 3s --scenario import"
                        + TINY_OPTIONS,
                    0));

    assertThat(report.get("violation_count").asInt()).isZero();
    assertThat(report.at("/disturbance/live_p99_ratio").asDouble()).isPositive();
  }

  @Test
  void otherShapesGetTheSameAnswersWithAnIndex() throws IOException {
    JsonNode report =
        new ObjectMapper()
            .readTree(runCommand("bench shapes --concurrency 2 --duration 1ms" + TINY_OPTIONS, 0));

    assertThat(report.get("violation_count").asInt()).isZero();
    assertThat(report.findValues("index_percent")).anyMatch(percent -> percent.asDouble() > 0);
  }

  @Test
  void hubAggregatesAreCorrectWhilePaymentsArrive() throws IOException {
    JsonNode report =
        new ObjectMapper()
            .readTree(
                runCommand(
                    "bench hub --edges 5000 --concurrency 4 --duration 1s" + TINY_OPTIONS, 0));

    assertThat(report.get("violation_count").asInt()).isZero();
    assertThat(report.get("queries_per_second").asDouble()).isPositive();
  }

  @Test
  void paymentsRefuseAClusterWithUnrecordedWrites(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"))) {
      String command =
          "bench payments --rate 100 --warm-up 0s --duration 1s --seed 1 --address "
              + cluster.getLauncher().getGrpcAddresses().getFirst()
              + TINY_OPTIONS;
      Path history = directory.resolve("history.bin");
      runCommand(command + " --history " + history, 0);
      Path outdatedHistory = Files.copy(history, directory.resolve("outdated.bin"));
      runCommand(command + " --skip-load --history " + history, 0);

      assertThat(CommandResult.run((command + " --skip-load").split(" ")).toString())
          .contains("of an earlier run");
      assertThat(
              CommandResult.run((command + " --skip-load --history " + outdatedHistory).split(" "))
                  .toString())
          .contains("but the history ends at");
    }
  }

  @Test
  void concurrentPaymentsSucceedThroughEveryInterface() throws IOException {
    JsonNode results =
        new ObjectMapper()
            .readTree(
                runCommand(
                    "bench operations --concurrency 2 --duration 1ms --check separate,multi_read,response_fields"
                        + TINY_OPTIONS,
                    0))
            .get("results");

    assertThat(results)
        .hasSize(9)
        .allMatch(
            result ->
                result.get("failure_count").asInt() == 0
                    && result.get("response_bytes").asInt() > 0);
  }

  @Test
  void productionVariantRefusesAnInterfaceWithoutTls() {
    CommandResult result =
        CommandResult.run("bench operations --variant production --interface http".split(" "));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("only --interface java and grpc");
  }

  @Test
  void everyTimedOperationSucceeds() throws IOException {
    JsonNode report =
        new ObjectMapper()
            .readTree(
                runCommand(
                    "bench operations --duration 1ms --supernode-edges 2000 --interface java,grpc,http"
                        + TINY_OPTIONS,
                    0));

    assertThat(report.get("timings")).isNotEmpty().allMatch(timing -> timing.get("error").isNull());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "--rate 0",
        "--rate 1 --scale 0",
        "--rate 1 --scenario flood",
        "--rate 1 --profile fleet",
        "--rate 1 --generators 2"
      })
  void invalidPaymentsOptionsAreUsageErrors(String options) {
    assertThat(runCommand("bench payments " + options, 2)).isEmpty();
  }

  private static @Nullable Path findClusterDirectory(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.findAny().orElse(null);
    }
  }

  private static String runCommand(String commandLine, int expectedExitCode) {
    CommandResult result = CommandResult.run(commandLine.split(" "));
    assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
    return result.output();
  }
}

package io.raftgraph.testing.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ConsumerBuilder;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs {@code consumer-scenarios.json} with the Java client. {@code test_consumer_scenarios.py}
 * runs the same file with the Python client.
 */
class ConsumerScenarioIT {
  private static TestCluster cluster;

  private final CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
  private final List<ChangeConsumer> blockedMembers = new ArrayList<>();
  private TreeMap<Integer, String> tokens = new TreeMap<>();
  private int vertexCount;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory, options -> options.putSetting("stream.group.processing.timeout", "2s"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void closeBlockedMembers() {
    unblocked.complete(true);
    blockedMembers.forEach(ChangeConsumer::close);
  }

  static Stream<Arguments> listScenarios() throws IOException {
    return new ObjectMapper()
        .readTree(ConsumerScenarioIT.class.getResourceAsStream("consumer-scenarios.json"))
        .propertyStream()
        .map(scenario -> Arguments.argumentSet(scenario.getKey(), scenario.getValue()));
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void scenarioHasItsExpectedResults(JsonNode steps) throws InterruptedException {
    for (JsonNode step : steps) {
      if (step.has("error")) {
        assertThatThrownBy(() -> runStep(step), "%s", step)
            .isInstanceOfSatisfying(
                RaftGraphException.class,
                error -> assertThat(error.getCode()).hasToString(step.get("error").asText()));
      } else {
        runStep(step);
      }
    }
  }

  private void runStep(JsonNode step) throws InterruptedException {
    switch (step.get("action").asText()) {
      case "write" -> {
        int first = vertexCount;
        vertexCount += step.get("count").asInt();
        StreamFixtures.writeVertices(cluster, step.get("label").asText(), first, vertexCount);
      }
      case "call" -> {
        String path = "/v1/" + step.get("method").asText();
        assertThat(cluster.sendPost(1, path, step.get("request").toString()).body())
            .isEqualToIgnoringWhitespace("{}");
      }
      case "resolve" -> tokens = new TreeMap<>(createBuilder(step).resolveStartTokens());
      case "consume" -> {
        RecordingHandler handler = new RecordingHandler();
        createBuilder(step).setFollow(false).start(handler).awaitCompletion();
        assertThat(handler.changes).as("%s", step).hasSize(step.path("changes").asInt());
        assertThat(handler.rows).as("%s", step).hasSize(step.path("rows").asInt());
      }
      case "fail" -> {
        ChangeConsumer member =
            createBuilder(step)
                .start(
                    _ -> {
                      throw new IllegalStateException("handler failure");
                    });
        assertThatThrownBy(member::awaitCompletion).hasMessage("handler failure");
      }
      case "block" -> {
        CompletableFuture<Boolean> blocked = new CompletableFuture<>();
        blockedMembers.add(
            createBuilder(step)
                .start(
                    _ -> {
                      blocked.complete(true);
                      unblocked.join();
                    }));
        blocked.join();
      }
      default -> throw new IllegalArgumentException("unknown action in " + step);
    }
  }

  private ConsumerBuilder createBuilder(JsonNode step) {
    Map<Integer, String> storedTokens = tokens.headMap(step.path("token_count").asInt());
    ConsumerBuilder builder =
        ChangeConsumer.newBuilder(cluster.getClient())
            .setTokens(storedTokens)
            .setLabels(
                step.path("labels").valueStream().map(JsonNode::asText).toArray(String[]::new))
            .setOperations(
                step.path("operations")
                    .valueStream()
                    .map(operation -> Change.Operation.valueOf(operation.asText()))
                    .toArray(Change.Operation[]::new));
    if (step.has("group")) {
      builder.setGroup(step.get("group").asText());
    }
    return step.has("start") ? builder.setStart(parseStart(step.get("start").asText())) : builder;
  }

  private static StartPosition parseStart(String text) {
    return switch (text) {
      case "EARLIEST" -> StartPosition.earliest();
      case "LATEST" -> StartPosition.latest();
      case "SNAPSHOT" -> StartPosition.snapshot();
      default -> StartPosition.atTime(Instant.parse(text));
    };
  }
}

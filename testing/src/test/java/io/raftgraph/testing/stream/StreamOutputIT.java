package io.raftgraph.testing.stream;

import static io.raftgraph.testing.stream.StreamFixtures.extractValues;
import static io.raftgraph.testing.stream.StreamFixtures.parseLines;
import static io.raftgraph.testing.stream.StreamFixtures.waitUntilAsserted;
import static io.raftgraph.testing.stream.StreamFixtures.writeVertices;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cli.Main;
import io.raftgraph.cli.common.DurableOutput;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tokens that {@code raftgraph stream} saves never pass a line that its output can lose. */
class StreamOutputIT {
  private static TestCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) {
    cluster = TestCluster.start(clusterDirectory, options -> options.setNodeCount(3));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstRunFromLatestSavesEveryTokenBeforeItPrints(boolean follows) {
    String label = "latest-" + follows;
    List<String> options = createOptions("file", label, "--from=latest");
    PrintWriter closedOutput = new PrintWriter(Writer.nullWriter());
    closedOutput.close();
    assertThat(runStream(closedOutput, options, "--heartbeats", "--follow=" + follows)).isOne();

    List<String> keys = writeVertices(cluster, label, 0, 40);

    assertThat(readKeys(options)).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void firstRunFromEarliestSavesAShardsStartBeforeItsFirstLine() throws IOException {
    writeVertices(cluster, "start", 0, 40);
    List<String> options = createOptions("file", "start", "--from=earliest");
    Path copy = directory.resolve("copy.json");
    String command = "--exec=cp %s %s; exit 3".formatted(directory.resolve("tokens.json"), copy);

    assertThat(runUntilEnd(options, "--shard=1", command)).contains("exited with code 3");

    String token = parseLines(Files.readString(copy)).getFirst().at("/tokens/1").asText();
    assertThat(ResumeToken.decode(token).sequence()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "group"})
  void linesWhoseSyncFailsArePrintedAgain(String tokenStore) {
    String label = "sync-" + tokenStore;
    List<String> keys = writeVertices(cluster, label, 0, 40);
    List<String> options = createOptions(tokenStore, label, "--from=earliest");

    assertThat(runStream(new UnsyncedOutput(), options, "--no-follow")).isOne();

    assertThat(readKeys(options)).containsExactlyInAnyOrderElementsOf(keys);
  }

  @ParameterizedTest
  @CsvSource({"file,false", "file,true", "group,false", "group,true"})
  void onlyLinesThatRemainInAPipeArePrintedAgain(String tokenStore, boolean readsPipe)
      throws IOException, InterruptedException {
    String label = "pipe-" + tokenStore + readsPipe;
    List<String> keys = writeVertices(cluster, label, 0, 40);
    List<String> options = createOptions(tokenStore, label, "--from=earliest");
    Process process = startProcess(options, ProcessBuilder.Redirect.PIPE, "--acknowledge-on-read");
    try {
      waitUntilAsserted(() -> assertThat(process.getInputStream().available()).isPositive());
      if (readsPipe) {
        process.getInputStream().readAllBytes();
      }
      process.getInputStream().close();
      assertThat(process.waitFor(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    } finally {
      process.destroyForcibly();
    }

    assertThat(process.exitValue()).isEqualTo(readsPipe ? 0 : 1);
    assertThat(readKeys(options)).containsExactlyInAnyOrderElementsOf(readsPipe ? List.of() : keys);
  }

  @Test
  void outputAppendedToAPartialLineStartsOnANewLine() throws IOException, InterruptedException {
    List<String> keys = writeVertices(cluster, "partial", 0, 40);
    List<String> options = createOptions("file", "partial", "--from=earliest");
    String partialLine = "{\"type\":\"cha";
    Path file = Files.writeString(directory.resolve("changes.jsonl"), partialLine);

    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertThat(startProcess(options, ProcessBuilder.Redirect.appendTo(file.toFile())).waitFor())
          .isZero();
    }

    assertThat(Files.readAllLines(file)).startsWith(partialLine).doesNotContain("");
    String appendedText = Files.readString(file).substring(partialLine.length() + 1);
    assertThat(extractValues(parseLines(appendedText), "/vertex/key"))
        .containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void tokensAreSavedInTheTargetOfASymbolicLink() throws IOException {
    writeVertices(cluster, "link", 0, 40);
    List<String> options = createOptions("file", "link", "--from=earliest");
    Path link = Files.createSymbolicLink(directory.resolve("tokens.json"), Path.of("target.json"));
    assertThat(readKeys(options)).hasSize(40);

    // A new deployment creates the link again.
    Files.delete(link);
    Files.createSymbolicLink(link, Path.of("target.json"));

    assertThat(readKeys(options)).isEmpty();
    assertThat(link).isSymbolicLink();
  }

  @Test
  void linesInARegularFileAreNotPrintedAgain() throws IOException, InterruptedException {
    writeVertices(cluster, "regular", 0, 40);
    List<String> options = createOptions("file", "regular", "--from=earliest");
    Path file = directory.resolve("changes.jsonl");

    assertThat(startProcess(options, ProcessBuilder.Redirect.to(file.toFile())).waitFor()).isZero();

    assertThat(file).content().contains("k39");
    assertThat(readKeys(options)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "group"})
  void pipeIsRefusedBecauseItsReaderCanLoseLines(String tokenStore)
      throws IOException, InterruptedException {
    String label = "buffered-" + tokenStore;
    List<String> keys = writeVertices(cluster, label, 0, 40);
    List<String> options = createOptions(tokenStore, label, "--from=earliest");
    Process process = startProcess(options, ProcessBuilder.Redirect.PIPE);

    // The reader fills its buffer, and ends before it has handled a line.
    process.getInputStream().readAllBytes();
    process.getInputStream().close();

    assertThat(process.waitFor()).isEqualTo(2);
    assertThat(readKeys(options)).containsExactlyInAnyOrderElementsOf(keys);
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "group"})
  void onlyExitCodeZeroAcknowledgesABatch(String tokenStore) throws IOException {
    String label = "exec-" + tokenStore;
    List<String> keys = writeVertices(cluster, label, 0, 40);
    List<String> options = createOptions(tokenStore, label, "--from=earliest");
    Path file = directory.resolve("handled.jsonl");

    assertThat(runUntilEnd(options, "--exec=cat >/dev/null; exit 3"))
        .contains("the command of --exec exited with code 3");
    assertThat(runUntilEnd(options, "--exec=sleep 0.2; cat >>" + file)).isEmpty();

    assertThat(extractValues(parseLines(Files.readString(file)), "/vertex/key"))
        .containsExactlyInAnyOrderElementsOf(keys);
    assertThat(readKeys(options)).isEmpty();
  }

  @Test
  void commandReceivesALargeBacklogInOrderAndInSeveralBatches() throws IOException {
    for (int index = 0; index < 60; index++) {
      cluster
          .getClient()
          .write(
              Mutations.putVertex(
                  Elements.createVertexId("backlog", "one"),
                  Map.of("index", index, "padding", index + "x".repeat(50_000))));
    }
    Path file = directory.resolve("handled.jsonl");
    Path runFile = directory.resolve("runs.txt");
    List<String> options =
        createOptions("file", "backlog", "--from=earliest").stream()
            .filter(option -> !option.startsWith("--resume-file"))
            .toList();

    // The whole backlog could arrive during the first run.
    String command =
        "--exec=[ -e %s ] || sleep 3; sleep 0.2; tee -a %1$s | wc -c >>%s".formatted(file, runFile);

    assertThat(runUntilEnd(options, command)).isEmpty();

    assertThat(extractValues(parseLines(Files.readString(file)), "/after/index"))
        .isEqualTo(IntStream.range(0, 60).mapToObj(Integer::toString).toList());
    assertThat(Files.readAllLines(runFile))
        .hasSizeBetween(3, 10)
        .allSatisfy(byteCount -> assertThat(Long.parseLong(byteCount.strip())).isLessThan(2 << 20));
  }

  @Test
  void resumeFileRefusesAnotherFilterUntilItIsUpdated() {
    List<String> options = createOptions("file", "filter-a", "--from=latest");
    assertThat(runUntilEnd(options, "--labels=filter-b")).isEmpty();
    List<String> keys = writeVertices(cluster, "filter-b", 0, 40);

    assertThat(runUntilEnd(options)).contains("--labels filter-a,filter-b, but", "--update-filter");
    assertThat(runUntilEnd(options, "--labels=filter-b", "--operations=DELETE_VERTEX"))
        .contains("--operations DELETE_VERTEX");

    assertThat(readKeys(createOptions("file", "filter-b,filter-a", "--from=latest")))
        .containsExactlyInAnyOrderElementsOf(keys);
    assertThat(runUntilEnd(options, "--update-filter")).isEmpty();
    assertThat(runUntilEnd(options)).isEmpty();
  }

  @Test
  void resumeFileRefusesASecondProcessUnderAnyPath() throws IOException, InterruptedException {
    List<String> options = createOptions("file", "owner", "--from=latest");
    Path link = Files.createSymbolicLink(directory.resolve("link.json"), Path.of("tokens.json"));
    List<String> linkOptions = new ArrayList<>(options);
    linkOptions.set(options.size() - 1, "--resume-file=" + link);
    Process owner =
        startProcess(
            options, ProcessBuilder.Redirect.DISCARD, "--exec=while sleep 0.1; do :; done");
    try {
      waitUntilAsserted(() -> assertThat(owner.descendants()).isNotEmpty());

      assertThat(runUntilEnd(linkOptions)).contains("another process is using");

      List<ProcessHandle> shells = owner.children().toList();
      owner.destroy();
      owner.waitFor();
      waitUntilAsserted(() -> assertThat(shells).noneMatch(ProcessHandle::isAlive));
    } finally {
      owner.descendants().forEach(ProcessHandle::destroyForcibly);
      owner.destroyForcibly();
    }
    assertThat(runUntilEnd(linkOptions)).isEmpty();
  }

  /** Returns the error output, which is empty exactly if the command succeeded. */
  private static String runUntilEnd(List<String> options, String... moreOptions) {
    List<String> arguments = new ArrayList<>(options);
    arguments.addAll(List.of(moreOptions));
    arguments.add("--no-follow");
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Main.execute(
            new PrintWriter(Writer.nullWriter()),
            new PrintWriter(errorOutput),
            arguments.toArray(String[]::new));
    assertThat(exitCode).isEqualTo(errorOutput.toString().isEmpty() ? 0 : 1);
    return errorOutput.toString();
  }

  private List<String> createOptions(String tokenStore, String label, String start) {
    return List.of(
        "stream",
        start,
        "--labels=" + label,
        "--address=" + cluster.getLauncher().getNode(1).grpcAddress(),
        tokenStore.equals("group")
            ? "--group=" + label
            : "--resume-file=" + directory.resolve("tokens.json"));
  }

  private static Process startProcess(
      List<String> options, ProcessBuilder.Redirect output, String... moreOptions)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(options);
    command.addAll(List.of(moreOptions));
    command.add("--no-follow");
    return new ProcessBuilder(command)
        .redirectOutput(output)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  private static List<String> readKeys(List<String> options) {
    StringWriter output = new StringWriter();
    assertThat(runStream(new PrintWriter(output), options, "--no-follow")).isZero();
    return extractValues(parseLines(output.toString()), "/vertex/key");
  }

  private static int runStream(PrintWriter output, List<String> options, String... moreOptions) {
    List<String> arguments = new ArrayList<>(options);
    arguments.addAll(List.of(moreOptions));
    return Main.execute(
        output, new PrintWriter(Writer.nullWriter()), arguments.toArray(String[]::new));
  }

  private static final class UnsyncedOutput extends PrintWriter implements DurableOutput {
    UnsyncedOutput() {
      super(Writer.nullWriter());
    }

    @Override
    public CompletableFuture<Void> syncOutput() {
      return CompletableFuture.failedFuture(new IOException("injected sync failure"));
    }
  }
}

package io.raftgraph.testing.stream;

import static io.raftgraph.testing.stream.StreamFixtures.extractValues;
import static io.raftgraph.testing.stream.StreamFixtures.parseLines;
import static io.raftgraph.testing.stream.StreamFixtures.waitUntilAsserted;
import static io.raftgraph.testing.stream.StreamFixtures.writeVertices;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cli.Main;
import io.raftgraph.cli.common.DurableOutput;
import io.raftgraph.testing.ExpectedFailure;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
    Process process = startProcess(options, ProcessBuilder.Redirect.PIPE);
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

  @Test
  @ExpectedFailure("lines that the reader of a pipe took but lost in a crash are not repeated")
  void linesThatACrashedReaderHadBufferedArePrintedAgain()
      throws IOException, InterruptedException {
    List<String> keys = writeVertices(cluster, "buffered", 0, 40);
    List<String> options = createOptions("file", "buffered", "--from=earliest");
    Process process = startProcess(options, ProcessBuilder.Redirect.PIPE);

    // The reader fills its buffer, and ends before it has handled a line.
    process.getInputStream().readAllBytes();
    process.getInputStream().close();
    process.waitFor();

    assertThat(readKeys(options)).containsExactlyInAnyOrderElementsOf(keys);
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

  private static Process startProcess(List<String> options, ProcessBuilder.Redirect output)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(options);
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

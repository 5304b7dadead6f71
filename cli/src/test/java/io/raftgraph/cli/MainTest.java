package io.raftgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errorOutput = new StringWriter();

  private int execute(String... arguments) {
    return Main.execute(new PrintWriter(output), new PrintWriter(errorOutput), arguments);
  }

  @Test
  void helpValidatesAndListsAllCommands() {
    assertThat(execute("--help")).isZero();
    assertThat(output.toString()).contains("cluster", "server", "admin");
  }

  @Test
  void helpCommandDescribesAnotherCommand() {
    assertThat(execute("help", "write")).isZero();
    assertThat(output.toString()).contains("--delete-edges");
  }

  @ParameterizedTest
  @CsvSource({
    "--vertex=a:1 --delete --properties={}, --properties does not apply",
    "--vertex=a:1 --delete --label=used, --label does not apply",
    "--vertex=a:1 --delete --delete-edges=in, --delete does not apply",
    "--vertex=a:1 --delete-edges=out --target=a:2, --target does not apply",
    "--vertex=a:1 --erase, --erase does not apply",
    "--source=a:1 --label=used --target=a:2 --delete --timestamp-ms=1, --timestamp-ms does not apply",
    "--source=a:1 --label=used --delete, give --vertex"
  })
  void writeRefusesAnOptionThatItWouldIgnore(String options, String expectedMessage) {
    assertThat(execute(("write " + options).split(" "))).isEqualTo(2);
    assertThat(errorOutput.toString()).contains(expectedMessage);
  }

  @Test
  void fileErrorNamesItsCauseAndNoExceptionClass(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("file"));

    assertThat(execute("cluster", "start", "--dir=" + file)).isEqualTo(1);
    assertThat(errorOutput.toString()).isEqualToIgnoringNewLines("error: file exists: " + file);
  }

  @Test
  void unwritableOutputIsAFailure() {
    PrintWriter closedOutput = new PrintWriter(output);
    closedOutput.close();

    assertThat(Main.execute(closedOutput, new PrintWriter(errorOutput), "--help")).isEqualTo(1);
    assertThat(errorOutput.toString()).contains("cannot write to standard output");
  }

  @Test
  void attachedValueMayLookLikeAnOption() {
    execute("write", "--request-id=-hQm3kZr8TbW1aLc1", "--vertex=a:1", "--erase");

    assertThat(errorOutput.toString()).contains("--erase does not apply");
  }

  @ParameterizedTest
  @CsvSource({"--delete", "--label=used"})
  void attachedValueDoesNotHideAMissingValue(String nextOption) {
    assertThat(execute("write", "--key=-h1", "--vertex=a:1", "--request-id", nextOption))
        .isEqualTo(2);
    assertThat(errorOutput.toString()).contains("Expected parameter for option '--request-id'");
  }

  @ParameterizedTest
  @CsvSource({"0,UNAVAILABLE", "1,OUTCOME_UNKNOWN"})
  void onlyAResentWriteHasAnUnknownOutcomeWithoutAConnection(
      long firstAttemptTimeMs, String expectedCode) throws IOException {
    try (ServerSocket silentNode = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      assertThat(
              execute(
                  "write",
                  "--address=localhost:" + silentNode.getLocalPort(),
                  "--timeout=200ms",
                  "--vertex=a:1",
                  "--request-id=r",
                  "--first-attempt-time-ms=" + firstAttemptTimeMs))
          .isEqualTo(1);
    }
    assertThat(errorOutput.toString()).contains(expectedCode);
  }

  @Test
  void missingOrUnknownCommandIsAUsageError() {
    assertThat(execute()).isEqualTo(2);
    assertThat(execute("statsu")).isEqualTo(2);
    assertThat(execute("cluster")).isEqualTo(2);
  }

  @Test
  void invalidClusterOptionsStartNothing(@TempDir Path directory) {
    assertThat(execute("cluster", "start", "--dir=" + directory, "--nodes=2", "--replicas=3"))
        .isEqualTo(2);
    assertThat(execute("cluster", "start", "--dir=" + directory, "--set=log.segment.size=5"))
        .isEqualTo(1);

    assertThat(errorOutput.toString())
        .contains("--replicas must be from 1 to 2", "expected a size");
    // The lock file stays, because a concurrent start command may have opened it.
    assertThat(directory.toFile().list()).containsExactly("start.lock");
  }
}

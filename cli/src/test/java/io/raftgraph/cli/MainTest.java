package io.raftgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    assertThat(directory).isEmptyDirectory();
  }
}

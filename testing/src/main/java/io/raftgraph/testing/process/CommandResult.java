package io.raftgraph.testing.process;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;

/** The outcome of one {@code raftgraph} command. */
public record CommandResult(int exitCode, String output, String errorOutput) {

  /** Runs {@code raftgraph} with {@code arguments} in this process. */
  public static CommandResult run(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode = Main.execute(new PrintWriter(output), new PrintWriter(errorOutput), arguments);
    return new CommandResult(exitCode, output.toString(), errorOutput.toString());
  }

  /** Returns this result, or throws with its error output unless the exit code is 0. */
  public CommandResult requireSuccess() {
    if (exitCode != 0) {
      throw new AssertionError("the command exited with " + exitCode + ": " + errorOutput);
    }
    return this;
  }

  public JsonNode parseJson() {
    return HttpResult.parseJson(output);
  }
}

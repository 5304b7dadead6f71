package io.raftgraph.cli.stream;

import static io.raftgraph.server.json.ControlCharacters.escapeLines;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.cli.common.CommandException;
import io.raftgraph.cli.common.DurableOutput;
import io.raftgraph.cli.common.StandardOutput;
import java.io.PrintWriter;
import java.util.concurrent.CompletableFuture;

/** Receives the lines of {@code raftgraph stream}. A token is saved only after its sync. */
interface LineOutput extends DurableOutput, AutoCloseable {
  /** Takes zero or more whole lines, and throws {@link CommandException} after any failure. */
  void writeLines(byte[] lines) throws InterruptedException;

  @Override
  default void close() {}

  static LineOutput wrapWriter(PrintWriter writer) {
    boolean isTerminal = writer instanceof StandardOutput output && output.isTerminal();
    return new LineOutput() {
      @Override
      public void writeLines(byte[] lines) {
        String text = new String(lines, UTF_8);
        writer.write(isTerminal ? escapeLines(text) : text);
        if (writer.checkError()) {
          throw new CommandException("cannot write to standard output");
        }
      }

      @Override
      public CompletableFuture<?> syncOutput() {
        return writer instanceof DurableOutput durableOutput
            ? durableOutput.syncOutput()
            : CompletableFuture.completedFuture(null);
      }
    };
  }
}

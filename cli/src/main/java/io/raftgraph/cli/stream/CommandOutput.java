package io.raftgraph.cli.stream;

import io.raftgraph.cli.common.CommandException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code --exec}: runs a shell command with a batch of lines as its standard input,
 * one run at a time. The lines that arrive during a run form the next batch. Exit code 0
 * acknowledges a batch, and after any other no further run starts. Thread-safe.
 */
final class CommandOutput implements LineOutput {
  /** Writers wait once the next batch has this size. */
  private static final int BATCH_BYTES = 1 << 20;

  private final String command;
  private final ByteArrayOutputStream nextBatch = new ByteArrayOutputStream();

  /** The run that receives the last written line. */
  private CompletableFuture<?> lastRun = CompletableFuture.completedFuture(null);

  private @Nullable Process process;
  private @Nullable CommandException failure;

  CommandOutput(String command) {
    this.command = command;
  }

  @Override
  public synchronized void writeLines(byte[] lines) throws InterruptedException {
    while (failure == null && nextBatch.size() >= BATCH_BYTES) {
      wait();
    }
    if (failure != null) {
      throw failure;
    }
    if (nextBatch.size() == 0 && lines.length > 0) {
      lastRun = lastRun.thenRunAsync(this::runBatch, Thread::startVirtualThread);
    }
    nextBatch.writeBytes(lines);
  }

  @Override
  public synchronized CompletableFuture<?> syncOutput() {
    return lastRun.copy();
  }

  /** Ends a run in progress, which would otherwise overlap with the next owner of the tokens. */
  @Override
  public synchronized void close() {
    recordFailure("was stopped");
    if (process != null) {
      var descendants = process.descendants().toList();
      process.toHandle().destroy();
      descendants.forEach(ProcessHandle::destroy);
    }
  }

  private void runBatch() {
    try {
      Process started;
      byte[] batch;
      synchronized (this) {
        if (failure != null) {
          throw failure;
        }
        batch = nextBatch.toByteArray();
        nextBatch.reset();
        notifyAll();
        started =
            new ProcessBuilder("/bin/sh", "-c", command)
                .inheritIO()
                .redirectInput(Redirect.PIPE)
                .start();
        process = started;
      }
      try (OutputStream input = started.getOutputStream()) {
        input.write(batch);
      } catch (IOException _) {
        // The command has closed its input. Its exit code decides.
      }
      int exitCode = started.waitFor();
      synchronized (this) {
        process = null;
        // A command that close() has signalled may exit with 0 without having finished.
        if (exitCode != 0 || failure != null) {
          throw recordFailure("exited with code " + exitCode);
        }
      }
    } catch (IOException | InterruptedException e) {
      throw recordFailure("could not run: " + e.getMessage());
    }
  }

  /** Returns the first failure. */
  private synchronized CommandException recordFailure(String reason) {
    if (failure == null) {
      failure =
          new CommandException(
              "the command of --exec " + reason + ", so its batch is not acknowledged");
      notifyAll();
    }
    return failure;
  }
}

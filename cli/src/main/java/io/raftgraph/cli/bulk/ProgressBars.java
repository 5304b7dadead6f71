package io.raftgraph.cli.bulk;

import java.io.PrintWriter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/** Creates progress bars that are drawn only when the command runs in a terminal. */
final class ProgressBars {
  static final long UNKNOWN_ROW_COUNT = -1;
  private static final int WIDTH = 79;

  private ProgressBars() {}

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null without a terminal.
  static ProgressBar createBar(String task, long rowCount, PrintWriter errorOutput) {
    return createBar(
        task, rowCount, errorOutput, System.console() != null && System.console().isTerminal());
  }

  static ProgressBar createBar(
      String task, long rowCount, PrintWriter errorOutput, boolean isVisible) {
    CompletableFuture<String> firstFrame = new CompletableFuture<>();
    Consumer<String> drawLine =
        line -> {
          if (isVisible) {
            errorOutput.append('\r').append(line).append('\r').flush();
          }
          firstFrame.complete(line);
        };
    ProgressBar bar =
        new ProgressBarBuilder()
            .setTaskName(task)
            .setInitialMax(rowCount)
            .setStyle(ProgressBarStyle.ASCII)
            .clearDisplayOnFinish()
            .setConsumer(new DelegatingProgressBarConsumer(drawLine, WIDTH))
            .build();
    if (isVisible) {
      // The library does not erase a bar that is closed before its thread has drawn the first
      // frame.
      firstFrame.join();
    }
    return bar;
  }
}

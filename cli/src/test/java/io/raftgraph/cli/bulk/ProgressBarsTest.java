package io.raftgraph.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import org.junit.jupiter.api.Test;

class ProgressBarsTest {
  @Test
  void barShowsTheTaskAndCountsOnOneLineAndIsErasedAtTheEnd() {
    String output = drawBar(200, true);

    assertThat(output).contains("Importing", "25%", "50/200").doesNotContain("\n");
    List<String> frames = output.lines().filter(frame -> !frame.isEmpty()).toList();
    assertThat(frames).allMatch(frame -> frame.length() < 80);
    assertThat(frames.getLast()).isBlank().hasSameSizeAs(frames.getFirst());
  }

  @Test
  void barWithoutATotalShowsOnlyTheCount() {
    assertThat(drawBar(ProgressBars.UNKNOWN_ROW_COUNT, true)).contains("50/?");
  }

  @Test
  void nothingIsWrittenWithoutATerminal() {
    assertThat(drawBar(200, false)).isEmpty();
  }

  @Test
  void invisibleBarIsCreatedWhileTheDrawingThreadIsBlocked() throws Exception {
    CompletableFuture<String> firstFrame = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    Consumer<String> blockThread =
        frame -> {
          firstFrame.complete(frame);
          release.join();
        };
    try (ProgressBar _ =
        new ProgressBarBuilder()
            .setConsumer(new DelegatingProgressBarConsumer(blockThread, 79))
            .build()) {
      firstFrame.join();
      CompletableFuture<ProgressBar> bar =
          CompletableFuture.supplyAsync(
              () ->
                  ProgressBars.createBar(
                      "Importing", 200, new PrintWriter(new StringWriter()), false));
      try {
        assertThat(bar.get(1, TimeUnit.MINUTES).getMax()).isEqualTo(200);
      } finally {
        release.complete(true);
        bar.join().close();
      }
    }
  }

  private static String drawBar(long rowCount, boolean isTerminal) {
    StringWriter output = new StringWriter();
    try (ProgressBar bar =
        ProgressBars.createBar("Importing", rowCount, new PrintWriter(output), isTerminal)) {
      bar.stepBy(50).refresh();
    }
    return output.toString();
  }
}

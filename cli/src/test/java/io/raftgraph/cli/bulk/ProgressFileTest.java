package io.raftgraph.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.protocol.v1.RoutingResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProgressFileTest {
  @TempDir Path directory;

  @Test
  void supersededRunNeitherReplacesNorDeletesTheFile() throws IOException {
    ProgressFile earlierRun = startRun();
    ProgressFile laterRun = startRun();
    laterRun.saveProgress(new ImportTotals(), 2);

    assertThatThrownBy(() -> earlierRun.saveProgress(new ImportTotals(), 1))
        .hasMessageStartingWith("FENCED");
    assertThatThrownBy(earlierRun::deleteFile).hasMessageStartingWith("FENCED");

    assertThat(laterRun.loadProgress().orElseThrow().rejectsBytes()).isEqualTo(2);
  }

  private ProgressFile startRun() throws IOException {
    ProgressFile progress =
        new ProgressFile(
            directory.resolve("progress.json"),
            List.of(),
            new MappingOptions(),
            RoutingResponse.getDefaultInstance(),
            new PrintWriter(Writer.nullWriter()));
    progress.saveProgress(new ImportTotals(), 0);
    return progress;
  }
}

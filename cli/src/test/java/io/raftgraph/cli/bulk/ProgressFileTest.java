package io.raftgraph.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.bulk.write.ImportTotals;
import io.raftgraph.bulk.write.ProgressFile;
import io.raftgraph.protocol.v1.RoutingResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProgressFileTest {
  @TempDir Path directory;
  private final RoutingResponse.Builder routing = RoutingResponse.newBuilder();

  @Test
  void supersededRunNeitherReplacesNorDeletesTheFile() throws IOException {
    ProgressFile earlierRun = startRun(null);
    ProgressFile laterRun = startRun(null);
    laterRun.saveProgress(new ImportTotals(), 2);

    assertThatThrownBy(() -> earlierRun.saveProgress(new ImportTotals(), 1))
        .hasMessageStartingWith("FENCED");
    assertThatThrownBy(earlierRun::deleteFile).hasMessageStartingWith("FENCED");

    assertThat(laterRun.loadProgress().orElseThrow().rejectsBytes()).isEqualTo(2);
  }

  @Test
  void resumeAfterARecoveryPlanStartsAtTheFirstRowOfTheSameBatch() throws IOException {
    ImportTotals totals = new ImportTotals();
    totals.createdCount = 5;
    ProgressFile earlierRun = startRun("monday");
    earlierRun.saveProgress(totals, 0);
    routing.getClusterMapBuilder().addRecoveryPlansBuilder().setId(7);

    ProgressFile laterRun = createProgressFile(null);
    ProgressFile.SavedProgress saved = laterRun.loadProgress().orElseThrow();
    assertThat(saved.totals().getRowCount()).isZero();
    assertThat(saved.resolveBatch()).isEqualTo("monday");

    laterRun.saveProgress(totals, 0);
    assertThat(createProgressFile(null).loadProgress().orElseThrow().totals().getRowCount())
        .isEqualTo(5);
    assertThatThrownBy(earlierRun::deleteFile).hasMessageStartingWith("FENCED");
  }

  @Test
  void resumeKeepsTheSavedBatch() throws IOException {
    startRun("monday");

    assertThatThrownBy(createProgressFile("tuesday")::loadProgress)
        .hasMessageContaining("other options");
    ProgressFile resumedRun = createProgressFile(null);
    assertThat(resumedRun.loadProgress().orElseThrow().resolveBatch()).isEqualTo("monday");
    resumedRun.saveProgress(new ImportTotals(), 0);
    assertThat(createProgressFile("monday").loadProgress()).isPresent();
  }

  @Test
  void fileOfRelease030ResumesInTheLegacyBatchUnlessItHasEqualValues() throws IOException {
    startRun(null);
    Path file = directory.resolve("progress.json");
    String content = Files.readString(file).replace("\"format_version\":4", "\"format_version\":3");

    Files.writeString(file, content.replace("\"batch\":\"default\"", "\"equal_values\":null"));
    assertThat(createProgressFile(null).loadProgress().orElseThrow().resolveBatch())
        .isEqualTo("legacy");

    Files.writeString(file, content.replace("\"batch\":\"default\"", "\"equal_values\":\"MERGE\""));
    assertThatThrownBy(createProgressFile(null)::loadProgress)
        .hasMessageContaining("--equal-values");
  }

  @Test
  void symbolicLinkIsNeitherReplacedNorDeleted() throws IOException {
    Path target = directory.resolve("target.json");
    Path link = Files.createSymbolicLink(directory.resolve("progress.json"), target.getFileName());

    ProgressFile progress = startRun(null);
    assertThat(target).isNotEmptyFile();
    assertThat(createProgressFile(null).loadProgress()).isPresent();

    progress.deleteFile();
    assertThat(target).doesNotExist();
    assertThat(link).isSymbolicLink();
  }

  @Test
  void cycleOfSymbolicLinksIsRefused() throws IOException {
    Files.createSymbolicLink(directory.resolve("progress.json"), Path.of("progress.json"));

    assertThatThrownBy(() -> startRun(null))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("progress.json");
  }

  private ProgressFile startRun(@Nullable String batch) throws IOException {
    ProgressFile progress = createProgressFile(batch);
    progress.saveProgress(new ImportTotals(), 0);
    return progress;
  }

  private ProgressFile createProgressFile(@Nullable String batch) throws IOException {
    MappingOptions options = new MappingOptions();
    options.batch = batch;
    return new ProgressFile(
        directory.resolve("progress.json"),
        List.of(),
        options.toMapping(),
        routing.build(),
        new PrintWriter(Writer.nullWriter()));
  }
}

package io.raftgraph.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.cli.bulk.StoredEdgeMatcher.EqualValues;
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
  void resumeRequiresTheSavedEqualValuesOption() throws IOException {
    startRun(EqualValues.MERGE);

    assertThatThrownBy(createProgressFile(EqualValues.SEPARATE)::loadProgress)
        .hasMessageContaining("other options");
    assertThatThrownBy(createProgressFile(null)::loadProgress)
        .hasMessageContaining("other options");
    assertThat(createProgressFile(EqualValues.MERGE).loadProgress()).isPresent();
  }

  @Test
  void resumeMayAddTheEqualValuesOption() throws IOException {
    startRun(null);

    assertThat(createProgressFile(EqualValues.SEPARATE).loadProgress()).isPresent();
  }

  @Test
  void writerIdDoesNotDependOnTheEqualValuesOption() throws IOException {
    assertThat(startRun(EqualValues.MERGE).createWriterFields().getWriterId())
        .isEqualTo(startRun(EqualValues.SEPARATE).createWriterFields().getWriterId());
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

  private ProgressFile startRun(@Nullable EqualValues equalValues) throws IOException {
    ProgressFile progress = createProgressFile(equalValues);
    progress.saveProgress(new ImportTotals(), 0);
    return progress;
  }

  private ProgressFile createProgressFile(@Nullable EqualValues equalValues) throws IOException {
    MappingOptions options = new MappingOptions();
    options.equalValues = equalValues;
    return new ProgressFile(
        directory.resolve("progress.json"),
        List.of(),
        options,
        RoutingResponse.getDefaultInstance(),
        new PrintWriter(Writer.nullWriter()));
  }
}

package io.raftgraph.testing.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GoldenFilesTest {
  private static final String OLD_MESSAGE = "message 010 since level 1 = (term:varint)";
  private static final String NEW_MESSAGE = "message 011 since level 2 = (term:long)";

  @TempDir Path directory;

  @BeforeEach
  void releaseFirstLevel() throws IOException {
    Files.write(directory.resolve("level-1.txt"), List.of(OLD_MESSAGE));
  }

  private List<String> updateAndCompare(int maxLevel, String... lines) throws IOException {
    GoldenFiles files = new GoldenFiles(directory, maxLevel);
    files.updateUnreleasedFile(Set.of(lines));
    return files.findMismatches(Set.of(lines));
  }

  @Test
  void updateCannotAcceptAChangeOfAReleasedFormat() throws IOException {
    assertThat(updateAndCompare(2, NEW_MESSAGE))
        .singleElement()
        .asString()
        .contains("a released format has changed", OLD_MESSAGE);
  }

  @Test
  void additionNeedsANewLevel() throws IOException {
    assertThat(updateAndCompare(1, OLD_MESSAGE, "sample A = 00"))
        .singleElement()
        .asString()
        .contains("raise FeatureRange.SUPPORTED");
    assertThat(updateAndCompare(2, OLD_MESSAGE, "message 011 since level 1 = ()"))
        .singleElement()
        .asString()
        .contains("must have level 2");
  }

  @Test
  void unreleasedLevelChangesOnlyWithAnUpdate() throws IOException {
    assertThat(updateAndCompare(2, OLD_MESSAGE, NEW_MESSAGE)).isEmpty();
    assertThat(new GoldenFiles(directory, 2).findMismatches(Set.of(OLD_MESSAGE)))
        .singleElement()
        .asString()
        .contains("bin/update-formats: - " + NEW_MESSAGE);
  }
}

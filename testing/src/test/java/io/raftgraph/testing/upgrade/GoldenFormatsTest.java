package io.raftgraph.testing.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.wire.FeatureRange;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Fails when a peer message, a system value or a file changes; see docs/internals/upgrades.md. */
class GoldenFormatsTest {
  private static final GoldenFiles FILES =
      new GoldenFiles(Path.of("src/test/formats"), FeatureRange.SUPPORTED.max());
  private static final FormatDescription FORMATS = new FormatDescription();

  @Test
  void formatsMatchTheGoldenFiles() throws IOException {
    if (Boolean.getBoolean("formats.update")) {
      FILES.updateUnreleasedFile(FORMATS.lines);
    }

    assertThat(FILES.findMismatches(FORMATS.lines)).isEmpty();
  }

  @Test
  void everyEncodingClassOfTheCatalogueHasASample() {
    assertThat(FORMATS.unsampledClasses).isEmpty();
  }
}

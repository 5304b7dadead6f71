package io.raftgraph.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditFilesTest {
  @Test
  void fileNamesHaveAsciiDigitsInEveryLocale(@TempDir Path directory) throws IOException {
    Locale former = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, Locale.of("ar", "EG"));
    try {
      new AuditFiles(directory, "admin", 1000).appendLines(new byte[] {'\n'});
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, former);
    }

    assertThat(directory.resolve("admin-00000001.jsonl")).exists();
  }
}

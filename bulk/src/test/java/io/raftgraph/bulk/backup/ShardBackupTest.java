package io.raftgraph.bulk.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import org.junit.jupiter.api.Test;

class ShardBackupTest {
  @Test
  void tokenThatAdvancesWithoutRowsIsProgress() throws Exception {
    ShardBackup backup = new ShardBackup(OutputStream.nullOutputStream());
    backup.onToken(0, "first");
    assertThat(backup.takeProgress()).isTrue();
    backup.onToken(0, "first");
    assertThat(backup.takeProgress()).isFalse();
    backup.onToken(0, "second");
    assertThat(backup.takeProgress()).isTrue();
  }
}

package io.raftgraph.testing.stream;

import static io.raftgraph.testing.stream.StreamFixtures.readLines;
import static io.raftgraph.testing.stream.StreamFixtures.selectLines;
import static io.raftgraph.testing.stream.StreamFixtures.waitUntilAsserted;
import static io.raftgraph.testing.stream.StreamFixtures.writeVertices;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that read snapshots do not hold the log once they have ended. */
class CommandSnapshotIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory,
            options ->
                options
                    .putSetting("stream.snapshot.lease", "1s")
                    .putSetting("log.retention.time", "2s"));
    writeVertices(cluster, "row", 0, 40);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup", "export"})
  void retentionResumesAfterTheCommand(String command, @TempDir Path directory) {
    String target = (command.equals("backup") ? "--dir=" : "") + directory.resolve("copy.jsonl");
    cluster.runCommand(command, target).requireSuccess();

    writeVertices(cluster, command, 0, 40);

    assertThat(selectLines(readLines(cluster, 1, "from=earliest"), "change")).isNotEmpty();
    waitUntilAsserted(
        () -> assertThat(selectLines(readLines(cluster, 1, "from=earliest"), "change")).isEmpty());
  }
}

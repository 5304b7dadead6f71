package io.raftgraph.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.storage.file.LocalFileSystem;
import io.raftgraph.storage.file.SmallFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeDirectoriesTest {
  @TempDir Path directory;

  @Test
  void earlierFormatIsRaisedSoThatEarlierReleasesRefuseTheDirectory() throws IOException {
    writeIdentity("format.version=1\ncluster.name=a\nnode.id=1\n");

    try (NodeDirectories directories = openDirectories()) {
      Files.delete(directories.getWitnessDirectory());
    }

    assertThat(readIdentity()).contains("format.version=2", "cluster.name=a", "node.id=1");
  }

  @Test
  void directoryOfAnotherNodeKeepsItsFormat() {
    writeIdentity("format.version=1\ncluster.name=a\nnode.id=2\n");

    assertThatThrownBy(this::openDirectories).hasMessageContaining("node.id '2'");
    assertThat(readIdentity()).contains("format.version=1");
  }

  @Test
  void laterFormatIsRefusedWithoutAChange() {
    writeIdentity("format.version=3\n");

    assertThatThrownBy(this::openDirectories)
        .hasMessageContainingAll("has format version 3", "a later release");
    assertThat(readIdentity()).isEqualTo("format.version=3\n");
    assertThat(directory.toFile().list()).containsOnly("node.identity", "node.lock");
  }

  private NodeDirectories openDirectories() {
    Map<String, String> settings =
        Map.of("cluster.name", "a", "node.id", "1", "node.data_directory", ".");
    return NodeDirectories.open(ServerConfig.create(settings, directory, false));
  }

  private void writeIdentity(String text) {
    SmallFiles.write(new LocalFileSystem(directory), "node.identity", text.getBytes(UTF_8));
  }

  private String readIdentity() {
    return new String(SmallFiles.read(new LocalFileSystem(directory), "node.identity"), UTF_8);
  }
}

package io.raftgraph.cli.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.storage.file.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The content of {@code cluster.json}. */
record ClusterFile(
    int version, List<LocalNode> nodes, int basePort, boolean detached, List<String> jvmOptions) {
  static final String NAME = "cluster.json";
  static final int VERSION = 1;

  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  static ClusterFile read(Path directory) {
    Path file = directory.resolve(NAME);
    try {
      ClusterFile content = MAPPER.readValue(file.toFile(), ClusterFile.class);
      if (content.version != VERSION) {
        throw new IOException("its version is " + content.version + ", expected " + VERSION);
      }
      return content;
    } catch (IOException e) {
      throw new CommandException("cannot read the cluster in " + directory + ": " + e.getMessage());
    }
  }

  /** Replaces the file atomically, because other programs read it at any time. */
  void write(Path directory) throws IOException {
    Path temporaryFile = directory.resolve(NAME + ".new");
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(temporaryFile.toFile(), this);
    PrivateFiles.syncPath(temporaryFile);
    PrivateFiles.renameFile(temporaryFile, directory.resolve(NAME));
  }

  String toJson() {
    return MAPPER.valueToTree(this).toString();
  }

  /** Returns a copy in which {@code node} is added, or replaces the node with its id. */
  ClusterFile withNode(LocalNode node) {
    List<LocalNode> newNodes =
        Stream.concat(nodes.stream().filter(other -> other.id() != node.id()), Stream.of(node))
            .sorted(Comparator.comparingInt(LocalNode::id))
            .toList();
    return new ClusterFile(version, newNodes, basePort, detached, jvmOptions);
  }
}

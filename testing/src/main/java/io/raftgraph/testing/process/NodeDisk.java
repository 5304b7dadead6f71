package io.raftgraph.testing.process;

import static io.raftgraph.cli.cluster.Directories.deleteTree;

import io.raftgraph.server.config.NodeDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Changes the files of a stopped node as a hardware failure or an operator would. */
public final class NodeDisk {
  private final Path dataDirectory;
  private final Path imageDirectory;

  NodeDisk(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    this.imageDirectory = dataDirectory.resolveSibling("disk-image");
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  /** Replaces the disk with an empty one. */
  public void wipe() {
    deleteTree(dataDirectory);
  }

  /** Copies the disk for a later {@link #restoreImage}. */
  public void saveImage() {
    replaceTree(dataDirectory, imageDirectory);
  }

  /** Rolls the disk back to the last {@link #saveImage}. */
  public void restoreImage() {
    replaceTree(imageDirectory, dataDirectory);
  }

  /** Deletes the node's witness, as a reboot of its machine does. */
  public void deleteWitness() {
    deleteTree(NodeDirectories.getDefaultWitnessDirectory(dataDirectory));
  }

  private static void replaceTree(Path source, Path target) {
    deleteTree(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

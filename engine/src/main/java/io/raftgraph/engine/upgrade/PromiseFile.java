package io.raftgraph.engine.upgrade;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The feature level that a node has promised to support from now on. The cluster's level rises only
 * after all nodes have stored it, so no release below it opens data of that level. The encoding of
 * this file never changes. All methods block.
 */
public final class PromiseFile {
  private static final Logger LOG = LoggerFactory.getLogger(PromiseFile.class);

  /** Two copies, because the node does not promise again after damage. */
  private static final List<String> PATHS = List.of("feature-level", "feature-level.copy");

  private PromiseFile() {}

  /** Returns the promised level, or 0. */
  public static int readLevel(FileSystem fileSystem) {
    return PATHS.stream().mapToInt(path -> readCopy(fileSystem, path)).max().orElseThrow();
  }

  /** Durably raises the promised level to {@code level}. */
  public static synchronized void raiseLevel(FileSystem fileSystem, int level) {
    byte[] content =
        new WireWriter().writeVarint(Math.max(level, readLevel(fileSystem))).toByteArray();
    // Also if the level is there: the write that stored it may have failed before its last sync.
    PATHS.forEach(path -> SmallFiles.write(fileSystem, path, content));
  }

  private static int readCopy(FileSystem fileSystem, String path) {
    try {
      byte[] content = SmallFiles.read(fileSystem, path);
      return content == null ? 0 : new WireReader(content).readVarint32();
    } catch (CorruptFileException e) {
      LOG.warn("Ignoring a damaged feature level file: {}", e.getMessage());
      return 0;
    }
  }
}

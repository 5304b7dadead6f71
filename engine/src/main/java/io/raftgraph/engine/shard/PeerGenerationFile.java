package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.PeerGenerations;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies {@link PeerGenerations} to the data directory in the background, so that a stale witness
 * is refused also after all of its node's peers have rebooted. Owned by one loop.
 *
 * <pre>file = version:u8 (nodeId:varint generation:i64)*</pre>
 */
final class PeerGenerationFile {
  private static final Logger LOG = LoggerFactory.getLogger(PeerGenerationFile.class);
  private static final String PATH = "generations";
  private static final int FORMAT_VERSION = 1;
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EngineLoop loop;
  private final FileSystem fileSystem;
  private final PeerGenerations generations;
  private Map<Integer, Long> savedGenerations = Map.of();
  private boolean isWriting;

  PeerGenerationFile(EngineLoop loop, PeerGenerations generations) {
    this.loop = loop;
    this.fileSystem = loop.getNode().getPlatform().getFileSystem();
    this.generations = generations;
  }

  /** Records the file's generations, and starts to save later ones. Blocks. */
  void start() {
    try {
      byte[] content = SmallFiles.read(fileSystem, PATH);
      if (content != null && content[0] == FORMAT_VERSION) {
        for (WireReader input = new WireReader(content, 1, content.length - 1);
            input.hasRemaining(); ) {
          generations.recordGeneration(input.readVarint32(), input.readLong());
        }
      }
    } catch (CorruptFileException | UncheckedIOException e) {
      LOG.warn("Ignoring the unreadable file {}: {}", PATH, e.getMessage());
    }
    loop.scheduleRepeating(CHECK_INTERVAL_NS, this::saveChanges);
  }

  private void saveChanges() {
    Map<Integer, Long> latestGenerations = generations.copyGenerations();
    if (isWriting || latestGenerations.equals(savedGenerations)) {
      return;
    }
    isWriting = true;
    WireWriter content = new WireWriter().writeByte(FORMAT_VERSION);
    latestGenerations.forEach(
        (nodeId, generation) -> content.writeVarint(nodeId).writeLong(generation));
    loop.runInBackground(
        Platform.Pool.IO,
        () -> {
          SmallFiles.write(fileSystem, PATH, content.toByteArray());
          return latestGenerations;
        },
        writtenGenerations -> {
          savedGenerations = writtenGenerations;
          isWriting = false;
        },
        failure -> {
          LOG.debug("Cannot write the file {}; the next check retries", PATH, failure);
          isWriting = false;
        });
  }
}

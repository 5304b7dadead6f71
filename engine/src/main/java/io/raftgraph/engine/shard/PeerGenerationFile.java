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
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies {@link PeerGenerations} to the data directory, so that a stale witness is refused also
 * after all of its node's peers have rebooted. Owned by one loop, except where noted.
 *
 * <pre>file = version:u8 (nodeId:varint generation:i64)*</pre>
 */
final class PeerGenerationFile {
  private static final Logger LOG = LoggerFactory.getLogger(PeerGenerationFile.class);

  /** Two copies, because no peer may be left to restore a damaged one. */
  private static final List<String> PATHS = List.of("generations", "generations.copy");

  private static final int FORMAT_VERSION = 1;
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long SAVE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final EngineLoop loop;
  private final FileSystem fileSystem;
  private final PeerGenerations generations;
  private final Runnable onSaved;
  private volatile Map<Integer, Long> savedGenerations = Map.of();
  private boolean isWriting;

  /** The start of the first write since the last successful one, or {@link Long#MAX_VALUE}. */
  private volatile long unsavedSinceNs = Long.MAX_VALUE;

  private boolean hasLoggedFailure;

  PeerGenerationFile(EngineLoop loop, PeerGenerations generations, Runnable onSaved) {
    this.loop = loop;
    this.fileSystem = loop.getNode().getPlatform().getFileSystem();
    this.generations = generations;
    this.onSaved = onSaved;
  }

  /** Records the stored generations, and starts to save later ones. Blocks. */
  void start() {
    PATHS.forEach(this::loadCopy);
    requestSave();
    loop.scheduleRepeating(CHECK_INTERVAL_NS, this::saveChanges);
  }

  /** Any thread. */
  PeerGenerations getGenerations() {
    return generations;
  }

  /** Returns whether the highest generation of {@code nodeId} is durable. Any thread. */
  boolean isSaved(int nodeId) {
    return savedGenerations.getOrDefault(nodeId, Long.MIN_VALUE)
        >= generations.getGeneration(nodeId);
  }

  /** Returns whether all generations are durable. Any thread. */
  boolean areAllSaved() {
    return generations.copyGenerations().equals(savedGenerations);
  }

  /** Returns whether the disk is too slow or too full to save a generation. Any thread. */
  boolean isSaveOverdue(long nowNs) {
    return nowNs - SAVE_TIMEOUT_NS > unsavedSinceNs;
  }

  /** Saves new generations before the next periodic check. Any thread. */
  void requestSave() {
    loop.execute(this::saveChanges);
  }

  static byte[] encode(Map<Integer, Long> generationsByNode) {
    WireWriter output = new WireWriter().writeByte(FORMAT_VERSION);
    generationsByNode.forEach(
        (nodeId, generation) -> output.writeVarint(nodeId).writeLong(generation));
    return output.toByteArray();
  }

  private void loadCopy(String path) {
    try {
      byte[] content = SmallFiles.read(fileSystem, path);
      if (content != null && content[0] == FORMAT_VERSION) {
        for (WireReader input = new WireReader(content, 1, content.length - 1);
            input.hasRemaining(); ) {
          generations.recordGeneration(input.readVarint32(), input.readLong());
        }
      }
    } catch (CorruptFileException | UncheckedIOException e) {
      LOG.warn("Replacing the unreadable file {}: {}", path, e.getMessage());
      loop.getNode().getFailures().recordDamage(path);
    }
  }

  private void saveChanges() {
    Map<Integer, Long> latestGenerations = generations.copyGenerations();
    if (isWriting || latestGenerations.equals(savedGenerations)) {
      return;
    }
    isWriting = true;
    unsavedSinceNs = Math.min(unsavedSinceNs, loop.getNowNs());
    byte[] content = encode(latestGenerations);
    loop.runInBackground(
        Platform.Pool.MAINTENANCE,
        () -> {
          PATHS.forEach(path -> SmallFiles.write(fileSystem, path, content));
          return latestGenerations;
        },
        writtenGenerations -> {
          savedGenerations = writtenGenerations;
          unsavedSinceNs = Long.MAX_VALUE;
          hasLoggedFailure = false;
          isWriting = false;
          onSaved.run();
          saveChanges();
        },
        failure -> {
          if (!hasLoggedFailure) {
            hasLoggedFailure = true;
            LOG.warn("Cannot write the files {}; retrying: {}", PATHS, failure.toString());
          }
          isWriting = false;
        });
  }
}

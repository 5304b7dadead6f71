package io.raftgraph.storage;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The highest witness generation that each peer has shown. It is stored beside this node's own
 * witness, so a node that loses it also recovers all its replicas. Thread-safe; does not block.
 */
public final class PeerGenerations implements AutoCloseable {
  private static final String PATH = "peer-generations";
  private static final int RECORD_BYTES = Integer.BYTES + Long.BYTES;

  private final Map<Integer, Long> generationsByNode = new ConcurrentHashMap<>();
  private final FileSystem witnessFileSystem;
  private StorageFile file;
  private long endOffset;

  PeerGenerations(FileSystem witnessFileSystem) {
    this.witnessFileSystem = witnessFileSystem;
    file = witnessFileSystem.open(PATH, FileSystem.OpenMode.WRITE);
    ByteBuffer records = file.readBuffer(0, Math.toIntExact(file.getSize()));
    while (records.remaining() >= RECORD_BYTES) {
      generationsByNode.put(records.getInt(), records.getLong());
    }
    endOffset = records.position();
  }

  /** Returns the highest generation of {@code nodeId}, or {@link Long#MIN_VALUE}. */
  public long getGeneration(int nodeId) {
    return generationsByNode.getOrDefault(nodeId, Long.MIN_VALUE);
  }

  /** Returns the highest generations by node id. */
  public Map<Integer, Long> copyGenerations() {
    return new TreeMap<>(generationsByNode);
  }

  /** Records that {@code nodeId} has {@code generation}, and returns its highest generation. */
  public long recordGeneration(int nodeId, long generation) {
    long highest = getGeneration(nodeId);
    return generation <= highest ? highest : appendRecord(nodeId, generation);
  }

  private synchronized long appendRecord(int nodeId, long generation) {
    long highest = Math.max(generation, generationsByNode.getOrDefault(nodeId, generation));
    file.write(endOffset, Buffers.allocate(RECORD_BYTES).putInt(nodeId).putLong(highest).flip());
    endOffset += RECORD_BYTES;
    generationsByNode.put(nodeId, highest);
    return highest;
  }

  /** Writes the generations to a new file if another program has deleted theirs. */
  synchronized void restoreFile() {
    if (!witnessFileSystem.exists(PATH)) {
      StorageFile deletedFile = file;
      file = witnessFileSystem.open(PATH, FileSystem.OpenMode.WRITE);
      deletedFile.close();
      endOffset = 0;
      copyGenerations().forEach(this::appendRecord);
    }
  }

  @Override
  public synchronized void close() {
    file.close();
  }
}

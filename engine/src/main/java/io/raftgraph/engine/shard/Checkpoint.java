package io.raftgraph.engine.shard;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.graph.state.FrozenState;
import io.raftgraph.graph.store.SnapshotSection;
import io.raftgraph.graph.store.SnapshotWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.FileSystem;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** A shard's state, frozen at an index that the log names, and not yet written as a snapshot. */
public record Checkpoint(
    SnapshotId id, long nextSequence, Configuration configuration, FrozenState frozenState) {
  static final String CONFIGURATION_SECTION = "configuration";
  private static final int STEP_BYTES = 128 << 10;

  /**
   * Writes the snapshot file, and returns false if that was cancelled. Blocks.
   *
   * @param queue paces the writes and the syncs
   */
  boolean write(
      FileSystem fileSystem, ShardLog log, BackgroundQueue queue, BooleanSupplier isCancelled)
      throws IOException {
    Map<String, SnapshotSection> sections = frozenState.sections();
    sections.put(CONFIGURATION_SECTION, output -> output.write(configuration.encode()));
    try (var file =
        new ChecksummedFileWriter(
            fileSystem,
            log.getSnapshots().preparePath(id),
            ChecksummedFileWriter.DEFAULT_CHUNK_SIZE,
            queue::runDiskTransfer)) {
      log.getSegments().sync();
      var throttledFile =
          new FilterOutputStream(file) {
            @Override
            public void write(byte[] source, int offset, int length) {
              file.write(source, offset, length);
              queue.throttleThread(length);
            }
          };
      SnapshotWriter writer = new SnapshotWriter(frozenState.graph(), sections, throttledFile);
      while (!writer.writeNext(STEP_BYTES)) {
        if (isCancelled.getAsBoolean()) {
          return false;
        }
      }
      file.commit();
      return true;
    }
  }
}

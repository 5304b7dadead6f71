package io.raftgraph.engine.shard;

import io.raftgraph.graph.state.FrozenState;
import io.raftgraph.graph.store.SnapshotSection;
import io.raftgraph.graph.store.SnapshotWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.FileSystem;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.function.LongPredicate;

/** A shard's state, frozen at an index that the log names, and not yet written as a snapshot. */
record Checkpoint(SnapshotId id, Configuration configuration, FrozenState frozenState) {
  /**
   * Applying a change of this system value starts a checkpoint. It holds the log's offset when the
   * leader requested it.
   */
  static final String MARKER_KEY = "checkpoint";

  static final String CONFIGURATION_SECTION = "configuration";
  private static final int STEP_BYTES = 256 << 10;

  /**
   * Writes the snapshot file, and returns false if that was cancelled. Blocks.
   *
   * @param shouldContinue called after each step with the number of bytes that the step wrote
   */
  boolean write(FileSystem fileSystem, ShardLog log, LongPredicate shouldContinue)
      throws IOException {
    log.getSegments().sync();
    Map<String, SnapshotSection> sections = frozenState.sections();
    sections.put(CONFIGURATION_SECTION, output -> output.write(configuration.encode()));
    try (var file =
        new ChecksummedFileWriter(
            fileSystem,
            log.getSnapshots().preparePath(id),
            ChecksummedFileWriter.DEFAULT_CHUNK_SIZE)) {
      SnapshotWriter writer =
          new SnapshotWriter(
              frozenState.graph(),
              sections,
              new OutputStream() {
                @Override
                public void write(int value) {
                  file.write(new byte[] {(byte) value});
                }

                @Override
                public void write(byte[] source, int offset, int length) {
                  file.write(source, offset, length);
                }
              });
      for (long position = 0; !writer.writeNext(STEP_BYTES); position = writer.getWrittenBytes()) {
        if (!shouldContinue.test(writer.getWrittenBytes() - position)) {
          return false;
        }
      }
      file.commit();
      return true;
    }
  }
}

package io.raftgraph.index;

import io.raftgraph.index.checkpoint.CheckpointLoader;
import io.raftgraph.index.checkpoint.PartCheckpoint;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.FileSystem;

final class CheckpointFiles {
  static final String PATH = "part";
  static final byte[] METADATA = {1, 2, 3};

  // So low that most files have several blocks, and restart their numbers.
  private static final int BLOCK_BYTES = 8 << 10;
  private static final int MAX_NUMBERED_VERTEX_COUNT = 50;

  private CheckpointFiles() {}

  /** Runs {@code interruption} between the steps. */
  static void writePart(TraversalIndex index, int shard, FileSystem files, Runnable interruption) {
    try (PartCheckpoint checkpoint =
            new PartCheckpoint(index, shard, BLOCK_BYTES, MAX_NUMBERED_VERTEX_COUNT);
        ChecksummedFileWriter output = new ChecksummedFileWriter(files, PATH, 16 << 10)) {
      checkpoint.writeHeader(output, METADATA);
      while (!checkpoint.writeBlock(output)) {
        interruption.run();
      }
      output.commit();
    }
  }

  /** Loads and publishes {@code part}. */
  static void loadPart(PartWriter part, FileSystem files, Object attachment) {
    try (CheckpointLoader loader = new CheckpointLoader(files, PATH)) {
      LoadStatus status = LoadStatus.IN_PROGRESS;
      while (status == LoadStatus.IN_PROGRESS) {
        status = loader.loadItems(part, 30);
      }
      if (status != LoadStatus.COMPLETE) {
        throw new IllegalStateException("the load ended with " + status);
      }
      part.publish(loader.getAppliedIndex(), attachment);
    }
  }
}

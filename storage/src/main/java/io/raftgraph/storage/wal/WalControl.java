package io.raftgraph.storage.wal;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The control file, which says where the WAL starts. Replacing it commits a recovery or a release
 * of old files.
 *
 * @param incarnation a random number per start; frames of other incarnations are ignored
 * @param previousIncarnation the incarnation that the witness named at this start, or 0
 * @param firstSequence the first frame to replay, which is the first of its file
 */
record WalControl(long incarnation, long previousIncarnation, long firstSequence) {
  static final String DIRECTORY = "wal";
  static final String PATH = DIRECTORY + "/control";

  static @Nullable WalControl read(FileSystem fileSystem) {
    byte[] content = SmallFiles.read(fileSystem, PATH);
    if (content == null) {
      return null;
    }
    ByteBuffer buffer = Buffers.wrap(content);
    if (buffer.getInt() != WalFrames.MAGIC) {
      throw new IllegalStateException(PATH + " has a format version that this release cannot read");
    }
    return new WalControl(buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  void write(FileSystem fileSystem) {
    byte[] content = new byte[Integer.BYTES + 3 * Long.BYTES];
    Buffers.wrap(content)
        .putInt(WalFrames.MAGIC)
        .putLong(incarnation)
        .putLong(previousIncarnation)
        .putLong(firstSequence);
    SmallFiles.write(fileSystem, PATH, content);
  }
}

package io.raftgraph.index.checkpoint;

import io.raftgraph.graph.store.KeyCodec;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.LoadStatus;
import io.raftgraph.index.PartWriter;
import io.raftgraph.index.RecordLoader;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads a file of {@link PartCheckpoint} into a new part, in steps. The constructor and {@link
 * #loadItems} block, and throw {@link CorruptFileException} for a damaged file or another version.
 * The caller then closes it and drops the part. One thread at a time uses it.
 */
public final class CheckpointLoader implements AutoCloseable {
  private final String path;
  private final StorageFile file;
  private final BlockReader blocks;
  private final WireReader input = new WireReader();

  private final int shard;
  private final int shardCount;
  private final byte[] encodedLayout;
  private final long appliedIndex;
  private final byte[] metadata;

  private final List<Slice> vertexLabels = new ArrayList<>();
  private final Slice bytes = new Slice();

  private @Nullable RecordLoader loader;
  private boolean isComplete;

  public CheckpointLoader(FileSystem fileSystem, String path) {
    this.path = path;
    file = fileSystem.open(path, FileSystem.OpenMode.READ);
    try {
      blocks = new BlockReader(path, file);
      blocks.readBlock(input);
      if (input.readInt() != CheckpointFormat.MAGIC
          || input.readByte() != CheckpointFormat.VERSION) {
        throw new MalformedDataException(
            "expected an index checkpoint of version " + CheckpointFormat.VERSION);
      }
      shard = input.readVarint32();
      shardCount = input.readVarint32();
      encodedLayout = input.readBytes();
      appliedIndex = input.readLong();
      metadata = input.readBytes();
    } catch (RuntimeException e) {
      file.close();
      throw e instanceof MalformedDataException ? toCorruption(path, e) : e;
    }
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  public byte[] getMetadata() {
    return metadata;
  }

  /**
   * Returns whether the file is of {@code partShard} of an index with the same layout and shards.
   */
  public boolean matches(TraversalIndex index, int partShard) {
    return shard == partShard
        && shardCount == index.getShardCount()
        && Arrays.equals(encodedLayout, index.getLayout().getSchema().toByteArray());
  }

  /** Each call gets the same new {@code part}, which the file {@link #matches}. */
  public LoadStatus loadItems(PartWriter part, int maxItemCount) {
    if (loader == null) {
      if (!matches(part.getIndex(), part.getShard())) {
        throw new IllegalArgumentException(path + " is of another shard or layout than the part");
      }
      loader = new RecordLoader(part);
    }
    if (!isComplete && part.getIndex().isFull()) {
      return LoadStatus.MEMORY_LIMIT;
    }
    try {
      for (int count = 0; count < maxItemCount && !isComplete; count++) {
        loadItem(loader);
      }
    } catch (MalformedDataException e) {
      throw toCorruption(path, e);
    }
    return isComplete ? LoadStatus.COMPLETE : LoadStatus.IN_PROGRESS;
  }

  @Override
  public void close() {
    if (loader != null) {
      loader.abandon();
    }
    file.close();
  }

  private static CorruptFileException toCorruption(String path, RuntimeException problem) {
    return new CorruptFileException(path, String.valueOf(problem.getMessage()));
  }

  private void loadItem(RecordLoader target) {
    if (!input.hasRemaining()) {
      blocks.readBlock(input);
      loadVertices(target);
    }
    int kind = input.readByte();
    switch (kind) {
      case CheckpointFormat.RECORD -> target.addRecord(input.readVarint32(), readObject());
      case CheckpointFormat.TREE -> target.beginTree(input.readByte(), input.readBoolean());
      case CheckpointFormat.LEAF -> target.addLeaf(readObject());
      case CheckpointFormat.END -> {
        target.finish();
        isComplete = true;
      }
      default -> throw new MalformedDataException("item kind " + kind + " is unknown");
    }
  }

  private void loadVertices(RecordLoader target) {
    if (input.readBoolean()) {
      target.resetNumbers();
    }
    for (int count = input.readVarint32(); count > 0; count--) {
      target.addVertex(input.readVarint32(), readLabel(), readStoredKey());
    }
    target.acquireVertices();
  }

  private Slice readObject() {
    int length = input.readInt();
    return bytes.wrap(input.array(), input.skip(length), length);
  }

  private Slice readLabel() {
    int labelNumber = input.readVarint32();
    if (labelNumber == vertexLabels.size()) {
      vertexLabels.add(Slice.of(input.readBytes()));
    }
    return vertexLabels.get(labelNumber);
  }

  private Slice readStoredKey() {
    int length = KeyCodec.skipKey(input.array(), input.position()) - input.position();
    return bytes.wrap(input.array(), input.skip(length), length);
  }
}

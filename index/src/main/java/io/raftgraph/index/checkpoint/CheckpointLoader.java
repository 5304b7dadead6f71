package io.raftgraph.index.checkpoint;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.KeyCodec;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.index.LoadStatus;
import io.raftgraph.index.PartLoader;
import io.raftgraph.index.PartWriter;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads a file of {@link PartCheckpoint} into a new part, in steps. The constructor and {@link
 * #loadRows} block, and throw {@link CorruptFileException} for a damaged file or another version.
 * The caller then drops the part. One thread at a time uses it.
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
  private final WireWriter keyBuffer = new WireWriter();
  private final WireWriter ownerBuffer = new WireWriter();
  private final Slice owner = new Slice();
  private final Slice bytes = new Slice();

  private @Nullable PartLoader loader;
  private long timestampMs;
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
  public LoadStatus loadRows(PartWriter part, int maxRowCount) {
    if (loader == null) {
      if (!matches(part.getIndex(), part.getShard())) {
        throw new IllegalArgumentException(path + " is of another shard or layout than the part");
      }
      loader = new PartLoader(part);
    }
    if (!isComplete && loader.isIndexFull()) {
      return LoadStatus.MEMORY_LIMIT;
    }
    try {
      for (int count = 0; count < maxRowCount && !isComplete; count++) {
        loadRecord(loader, part.getIndex().getLayout());
      }
    } catch (MalformedDataException e) {
      throw toCorruption(path, e);
    }
    return isComplete ? LoadStatus.COMPLETE : LoadStatus.IN_PROGRESS;
  }

  @Override
  public void close() {
    file.close();
  }

  private static CorruptFileException toCorruption(String path, RuntimeException problem) {
    return new CorruptFileException(path, String.valueOf(problem.getMessage()));
  }

  private void loadRecord(PartLoader target, IndexLayout layout) {
    if (!input.hasRemaining()) {
      blocks.readBlock(input);
    }
    int kind = input.readByte();
    switch (kind) {
      case CheckpointFormat.EDGE -> {
        timestampMs -= input.readVarint();
        int neighborShard = input.readVarint32();
        target.addStoredEdge(neighborShard, readLabel(), readStoredKey(), timestampMs, input);
      }
      case CheckpointFormat.LIST -> {
        IndexedLabel label = layout.getEdgeLabels().get(input.readByte());
        target.beginList(owner, label, input.readBoolean() ? EdgeDirection.IN : EdgeDirection.OUT);
        timestampMs = 0;
      }
      case CheckpointFormat.OWNER -> {
        Slice label = readLabel();
        Slice key = KeyCodec.decodeKey(input.array(), readStoredKey().offset(), keyBuffer, bytes);
        VertexIds.write(label, key, ownerBuffer.clear());
        owner.wrap(ownerBuffer);
      }
      case CheckpointFormat.OMITTED -> target.addOmittedEdges(input.readVarint(), input.readLong());
      case CheckpointFormat.ROW -> target.addStoredRow(owner, bytes.readDelimited(input));
      case CheckpointFormat.END -> {
        target.finish();
        isComplete = true;
      }
      default -> throw new MalformedDataException("record kind " + kind + " is unknown");
    }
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

package io.raftgraph.graph.store;

import com.google.protobuf.MessageLite;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.storage.file.ChecksummedFile;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.Map;

/** Builds the values and snapshots of the store's tests. */
public final class StoreFixtures {
  private StoreFixtures() {}

  static VertexId createVertexId(String label, String key) {
    return VertexId.newBuilder().setLabel(label).setKey(key).build();
  }

  static Slice encodeMessage(MessageLite message) {
    return Slice.of(message.toByteArray());
  }

  static Slice encodeAccount(Object key) {
    return encodeMessage(createVertexId("account", key.toString()));
  }

  static Slice encodeProperty(String name, String value) {
    return encodeMessage(
        PropertyMap.newBuilder()
            .addProperties(Property.newBuilder().setName(name).setStringValue(value))
            .build());
  }

  static byte[] writeSnapshot(
      FrozenGraph frozen, Map<String, SnapshotSection> sections, long stepBytes) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    SnapshotWriter writer = new SnapshotWriter(frozen, sections, output);
    try {
      boolean complete = false;
      while (!complete) {
        complete = writer.writeNext(stepBytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  public static Snapshot openSnapshot(byte[] content) {
    return Snapshot.open(createFile(content), () -> {});
  }

  /** Returns a mapped file whose content is writable. */
  static ChecksummedFile createFile(byte[] content) {
    SimulatedFileSystem disk = new SimulatedFileSystem();
    SmallFiles.write(disk, "snapshot", content);
    try (StorageFile file = disk.open("snapshot", FileSystem.OpenMode.READ)) {
      return new ChecksummedFile(
          "snapshot",
          ChunkTable.read("snapshot", file),
          Arena.ofAuto().allocateFrom(ValueLayout.JAVA_BYTE, content));
    }
  }

  /** Merges, installs and closes {@code frozen}; returns the snapshot's bytes. */
  static byte[] finishCheckpoint(GraphStore store, FrozenGraph frozen, long stepBytes) {
    try (frozen) {
      byte[] content = writeSnapshot(frozen, Map.of(), stepBytes);
      Snapshot snapshot = openSnapshot(content);
      store.install(frozen, snapshot);
      snapshot.release();
      return content;
    }
  }

  public static byte[] takeCheckpoint(GraphStore store) {
    return finishCheckpoint(store, store.freeze(), Long.MAX_VALUE);
  }
}

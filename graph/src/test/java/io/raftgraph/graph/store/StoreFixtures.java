package io.raftgraph.graph.store;

import com.google.protobuf.MessageLite;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.Map;

/** Builds the values and snapshots of the store's tests. */
final class StoreFixtures {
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

  static Snapshot openSnapshot(byte[] content) {
    return Snapshot.open(MemorySegment.ofArray(content), () -> {});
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

  static byte[] takeCheckpoint(GraphStore store) {
    return finishCheckpoint(store, store.freeze(), Long.MAX_VALUE);
  }
}

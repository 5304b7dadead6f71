package io.raftgraph.graph.state;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The body of a {@code SYSTEM_VALUE} record, and one system value of a snapshot.
 *
 * @param value null if {@code key} is removed
 */
public record SystemValueUpdate(String key, long version, @Nullable SystemValue value) {
  static SystemValueUpdate of(String key, long version, byte @Nullable [] bytes) {
    return new SystemValueUpdate(
        key, version, bytes == null ? null : new SystemValue(bytes, version));
  }

  public static SystemValueUpdate decode(WireReader input) {
    return of(
        input.readString(), input.readVarint(), input.readBoolean() ? input.readBytes() : null);
  }

  void encode(WireWriter output) {
    output.writeString(key).writeVarint(version).writeBoolean(value != null);
    if (value != null) {
      output.writeBytes(value.bytes());
    }
  }
}

package io.raftgraph.engine.schema;

import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The newest committed {@link SchemaState} that a node has heard of. Thread-safe. */
final class SchemaCache {
  private final AtomicReference<SchemaState> state = new AtomicReference<>(SchemaState.INITIAL);

  /** The last decoded value of the metadata cache. Owned by the loop of that cache. */
  private byte[] storedBytes = new byte[0];

  SchemaCache(MetadataStore metadata) {
    onValueCached(metadata.get(SystemKeys.SCHEMA_STATE));
    metadata.addListener(() -> onValueCached(metadata.get(SystemKeys.SCHEMA_STATE)));
  }

  static SchemaState decodeState(@Nullable SystemValue value) {
    return value == null ? SchemaState.INITIAL : SchemaState.decode(new WireReader(value.bytes()));
  }

  void install(EngineLoop loop) {
    loop.getCalls()
        .register(
            MessageType.ANNOUNCE_SCHEMA,
            (caller, request) -> {
              offerState(SchemaState.decode(request));
              caller.reply();
            });
  }

  SchemaState getState() {
    return state.get();
  }

  void offerState(SchemaState offered) {
    state.updateAndGet(known -> offered.revision() > known.revision() ? offered : known);
  }

  private void onValueCached(@Nullable SystemValue value) {
    if (value != null && !Arrays.equals(value.bytes(), storedBytes)) {
      storedBytes = value.bytes();
      offerState(decodeState(value));
    }
  }
}

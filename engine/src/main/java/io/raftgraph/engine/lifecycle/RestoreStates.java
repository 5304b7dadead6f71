package io.raftgraph.engine.lifecycle;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.GetRestoreStateRequest;
import io.raftgraph.protocol.v1.RestoreState;
import io.raftgraph.protocol.v1.SetRestoreStateResponse;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The endpoints of the {@link RestoreState}, which the metadata group stores. */
public final class RestoreStates {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private RestoreStates() {}

  public static void install(EngineLoop loop) {
    loop.getEndpoints()
        .register(
            GetRestoreStateRequest.class,
            (_, context) ->
                SystemValueCalls.list(
                    loop,
                    loop.getTopology().getMetadataShard(),
                    SystemKeys.RESTORE_STATE,
                    loop.getNowNs() + TIMEOUT_NS,
                    values -> context.respond(decodeState(values.get(SystemKeys.RESTORE_STATE))),
                    context::fail));
    loop.getEndpoints()
        .register(
            RestoreState.class,
            (state, context) ->
                SystemValueCalls.compareAndSet(
                    loop,
                    loop.getTopology().getMetadataShard(),
                    SystemKeys.RESTORE_STATE,
                    Math.max(0, state.getVersion()),
                    encodeState(state),
                    loop.getNowNs() + TIMEOUT_NS,
                    () -> context.respond(SetRestoreStateResponse.getDefaultInstance()),
                    context::fail));
  }

  static byte[] encodeState(RestoreState state) {
    return new WireWriter()
        .writeLong(state.getBackupId())
        .writeLong(state.getEpoch())
        .writeBoolean(state.getComplete())
        .toByteArray();
  }

  private static RestoreState decodeState(@Nullable SystemValue value) {
    if (value == null) {
      return RestoreState.getDefaultInstance();
    }
    WireReader input = new WireReader(value.bytes());
    return RestoreState.newBuilder()
        .setBackupId(input.readLong())
        .setEpoch(input.readLong())
        .setComplete(input.readBoolean())
        .setVersion(value.version())
        .build();
  }
}

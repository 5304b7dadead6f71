package io.raftgraph.engine.schema;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetSchemaResponse;
import io.raftgraph.protocol.v1.SchemaViolation;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The metadata leader's linearizable view of the schema.
 *
 * @param valueVersion the version of the system value that holds {@code state}
 * @param epoch the history epoch of the metadata group
 * @param isEnforced whether every shard has confirmed {@code state.accepted()}
 * @param stalledShards the shards whose calls have been failing for seconds
 * @param violations the examples of {@code state.refusedRevision()}; empty after a leader change
 */
record SchemaProgress(
    SchemaState state,
    long valueVersion,
    int epoch,
    boolean isEnforced,
    BitSet stalledShards,
    List<SchemaViolation> violations) {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  static void read(
      EngineLoop loop, Consumer<SchemaProgress> onProgress, Consumer<ErrorDetail> onFailure) {
    loop.getCalls()
        .callLeader(
            loop.getTopology().getMetadataShard(),
            MessageType.GET_SCHEMA_PROGRESS,
            loop.getNowNs() + TIMEOUT_NS,
            ShardCall.of(_ -> {}, reply -> onProgress.accept(decode(reply)), onFailure));
  }

  private static List<SchemaViolation> readViolations(WireReader input) {
    List<SchemaViolation> violations = new ArrayList<>();
    while (input.hasRemaining()) {
      violations.add(input.readMessage(SchemaViolation.parser()));
    }
    return violations;
  }

  void encode(WireWriter output) {
    state.encode(output).writeVarint(valueVersion).writeVarint(epoch).writeBoolean(isEnforced);
    output.writeBytes(stalledShards.toByteArray());
    violations.forEach(output::writeMessage);
  }

  GetSchemaResponse toResponse() {
    GetSchemaResponse.Builder response =
        GetSchemaResponse.newBuilder()
            .setSchema(state.accepted().getMessage())
            .setVersion(state.version());
    CompiledSchema candidate = state.candidate();
    if (candidate != null) {
      response.setPendingSchema(candidate.getMessage());
    }
    return response.build();
  }

  private static SchemaProgress decode(WireReader input) {
    return new SchemaProgress(
        SchemaState.decode(input),
        input.readVarint(),
        input.readVarint32(),
        input.readBoolean(),
        BitSet.valueOf(input.readBytes()),
        readViolations(input));
  }
}

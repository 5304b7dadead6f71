package io.raftgraph.engine.schema;

import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.protocol.v1.SchemaViolation;
import io.raftgraph.testing.upgrade.Samples;
import java.util.BitSet;
import java.util.List;

/** See {@link Samples}. */
public final class SchemaSamples {
  private SchemaSamples() {}

  public static void addTo(Samples samples) {
    SchemaState state =
        new SchemaState(201, 202, CompiledSchema.EMPTY, new CompiledSchema(Samples.SCHEMA), 203, 6);
    samples.add("SchemaState", state::encode);
    samples.add("SchemaState without a candidate", SchemaState.INITIAL::encode);
    samples.add("ShardSchema", new ShardSchema(state, true, "violation").encode());
    List<SchemaViolation> violations =
        List.of(SchemaViolation.newBuilder().setDescription("violation").build());
    samples.add(
        "SchemaProgress",
        new SchemaProgress(state, 204, 7, true, BitSet.valueOf(new byte[] {5}), violations)
            ::encode);
  }
}

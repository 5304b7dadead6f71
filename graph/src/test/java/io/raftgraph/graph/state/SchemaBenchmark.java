package io.raftgraph.graph.state;

import io.raftgraph.graph.mutation.MutationValidator;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.EdgeSchema;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexSchema;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Prints the leader's CPU time to evaluate one new edge with three properties. The argument is
 * "none", "typed", "strict", or "widened" for integers that are declared as doubles.
 */
final class SchemaBenchmark {
  private static final int REQUEST_COUNT = 50_000;
  private static final int REQUESTS_PER_ENTRY = 500;
  private static final int ROUND_COUNT = 60;

  private SchemaBenchmark() {}

  static void main(String[] arguments) {
    String mode = arguments[0];
    List<byte[]> requests =
        IntStream.range(0, REQUEST_COUNT).mapToObj(SchemaBenchmark::encodePayment).toList();
    long[] timesNs =
        LongStream.generate(() -> measureRound(mode, requests))
            .limit(ROUND_COUNT)
            .sorted()
            .toArray();
    System.out.printf(
        "%s: minimum %d ns, median %d ns%n", mode, timesNs[0], timesNs[ROUND_COUNT / 2]);
  }

  private static long measureRound(String mode, List<byte[]> requests) {
    try (ShardState state = new ShardState(0, 1)) {
      Evaluator evaluator = state.beginLeading(0, () -> 1000, () -> {});
      if (!mode.equals("none")) {
        evaluator.setSchema(
            ShardSchema.of(SchemaState.INITIAL.acceptSchema(createSchema(mode), 0)));
      }
      long totalNs = 0;
      for (int first = 0; first < REQUEST_COUNT; first += REQUESTS_PER_ENTRY) {
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int index = first; index < first + REQUESTS_PER_ENTRY; index++) {
          evaluator.evaluate(
              new RequestIdentity(new RequestKey(index * 0x9E3779B97F4A7C15L, index), 0, 0),
              new WireReader(requests.get(index)));
        }
        totalNs += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
        state.apply(1 + first / REQUESTS_PER_ENTRY, evaluator.takeEntry(false));
      }
      return totalNs / REQUEST_COUNT;
    }
  }

  private static CompiledSchema createSchema(String mode) {
    return new CompiledSchema(
        Schema.newBuilder()
            .setStrict(mode.equals("strict"))
            .putVertices("card", VertexSchema.getDefaultInstance())
            .putVertices("merchant", VertexSchema.getDefaultInstance())
            .putEdges(
                "paid",
                EdgeSchema.newBuilder()
                    .putProperties("amount", mode.equals("widened") ? "double" : "integer")
                    .putProperties("currency", "string")
                    .putProperties("online", "boolean")
                    .build())
            .build());
  }

  private static byte[] encodePayment(int index) {
    PutEdge.Builder put =
        PutEdge.newBuilder()
            .setSource(VertexId.newBuilder().setLabel("card").setKey("card-" + index % 5000))
            .setLabel("paid")
            .setTarget(VertexId.newBuilder().setLabel("merchant").setKey("merchant-" + index % 300))
            .setKey("payment-" + index)
            .addProperties(Property.newBuilder().setName("amount").setIntegerValue(index))
            .addProperties(Property.newBuilder().setName("currency").setStringValue("EUR"))
            .addProperties(Property.newBuilder().setName("online").setBooleanValue(true));
    WireWriter output = new WireWriter();
    Slice mutation = Slice.of(Mutation.newBuilder().setPutEdge(put).build().toByteArray());
    new MutationValidator().validate(mutation, 0).encode(output);
    return output.toByteArray();
  }
}

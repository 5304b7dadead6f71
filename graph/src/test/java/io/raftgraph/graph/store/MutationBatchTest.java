package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.StoreFixtures.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import org.junit.jupiter.api.Test;

class MutationBatchTest {
  @Test
  void rangesHaveTheEffectOfSingleMutations() {
    try (GraphStore store = new GraphStore();
        GraphStore expected = new GraphStore()) {
      // Only the store may number the symbols.
      putEdges(store.getMutations(), 0, 1);
      MutationBatch batch = new MutationBatch(store, new WireWriter());
      putEdges(batch, 1, 5000);
      MutationBatch.Range first = batch.takeMutations();
      putEdges(batch, 5000, 6000);
      MutationBatch.Range second = batch.takeMutations();

      assertThat(store.tryApplyBatch(first)).isTrue();
      assertThat(store.tryApplyBatch(second)).isTrue();

      putEdges(expected.getMutations(), 0, 6000);
      assertThat(GraphDigest.compute(store)).isEqualTo(GraphDigest.compute(expected));
    }
  }

  /** Overwrites each edge several times. Some mutations are larger than a block. */
  private static void putEdges(GraphMutations target, int start, int end) {
    for (int number = start; number < end; number++) {
      Slice vertex =
          encodeMessage(VertexId.newBuilder().setLabel("account").setKey("v" + number % 3).build());
      String text = "x".repeat(number % 701 == 0 ? 2 * RecordSets.MAX_BLOCK_BYTES : number % 40);
      PropertyMap properties =
          PropertyMap.newBuilder()
              .addProperties(Property.newBuilder().setName("text").setStringValue(text))
              .build();
      target.putEdge(
          vertex,
          EdgeDirection.OUT,
          Slice.of("paid"),
          vertex,
          Slice.of("k" + number % 1500),
          number,
          number + 1,
          encodeMessage(properties));
    }
  }
}

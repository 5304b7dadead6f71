package io.raftgraph.testing.history;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The log has an edge that no later change deletes, and the erasure runs from time 10 to 20. */
class ErasureCheckerTest {
  private static final VertexId PAYER = Elements.createVertexId("account", "payer");
  private static final VertexId PAYEE = Elements.createVertexId("account", "payee");

  @Test
  void reportsAnEdgeThatWasSavedBeforeTheErasure() {
    assertThatThrownBy(() -> checkErasure(9)).hasMessageStartingWith("erasure:");
  }

  @Test
  void acceptsAnEdgeThatMayHaveBeenSavedDuringTheErasure() {
    assertThatCode(() -> checkErasure(11)).doesNotThrowAnyException();
  }

  private static void checkErasure(long outHalfObservedNs) {
    List<Change> changes =
        List.of(
            createPut(1, Change.Operation.PUT_OUT_EDGE),
            createPut(2, Change.Operation.PUT_IN_EDGE));
    Operation erasure =
        new Operation(
            10,
            20,
            Mutations.createRequest(Mutations.withErasure(Mutations.deleteVertex(PAYEE))),
            WriteResponse.newBuilder()
                .addResults(
                    MutationResult.newBuilder().setOutcome(MutationResult.Outcome.UNCHANGED))
                .build());
    CommittedLog log = new CommittedLog(List.of(changes));
    WriteChecker writes = new WriteChecker(log, List.of(erasure));
    EdgeChecker edges = new EdgeChecker(log);
    ShardTimeline timeline = new ShardTimeline(changes.subList(0, 1), writes, edges);
    timeline.observeSequence(1, outHalfObservedNs);
    new ErasureChecker(log, List.of(timeline), writes).checkOperation(erasure);
  }

  private static Change createPut(long sequence, Change.Operation operation) {
    return Change.newBuilder()
        .setSequence(sequence)
        .setOperation(operation)
        .setEdge(Edge.newBuilder().setSource(PAYER).setLabel("paid").setTarget(PAYEE))
        .setAfter(PropertyMap.getDefaultInstance())
        .build();
  }
}

package io.raftgraph.engine.query.index.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.PartWriter;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.VertexId;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StepSequenceTest {
  private static final Slice VERTEX =
      Slice.of(VertexId.newBuilder().setLabel("account").setKey("a").build().toByteArray());

  @Test
  void repeatedStartIsOneVertexEvenIfAnotherThreadCreatesItMeanwhile()
      throws TextFormat.ParseException {
    IndexLayout layout =
        new IndexLayout(
            TextFormat.parse("traversal_index {vertices {key: 'account' value {}}}", Schema.class));
    try (TraversalIndex index = new TraversalIndex(layout, 1, Long.MAX_VALUE);
        IndexReader reader = index.createReader()) {
      PartWriter part = index.createPart(0);
      part.publish(0, null);
      reader.begin();
      IndexSession session = new IndexSession(reader, layout, 1);
      session.beginRead(Long.MAX_VALUE, Long.MAX_VALUE, null);
      List<Slice> startIds =
          new AbstractList<>() {
            @Override
            public Slice get(int position) {
              if (position == 1) {
                putVertex(part);
              }
              return VERTEX;
            }

            @Override
            public int size() {
              return 2;
            }
          };

      assertThat(StepSequence.resolveStarts(session, startIds).size()).isEqualTo(1);
    }
  }

  private static void putVertex(PartWriter part) {
    ChangeView change = new ChangeView();
    change.operation = Change.Operation.PUT_VERTEX;
    change.source.wrap(VERTEX);
    part.applyChange(change);
  }
}

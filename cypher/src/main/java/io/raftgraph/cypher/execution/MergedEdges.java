package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.semantic.Term;
import io.raftgraph.cypher.semantic.Update;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.List;

/** The identities of the edges that a {@code MERGE} would create between bound vertices. */
final class MergedEdges {
  private static final Term EMPTY_KEY = new Term.Constant("");

  private record MergedEdge(Update.CreateEdge create, Evaluator key) {}

  private final List<MergedEdge> edges = new ArrayList<>();

  MergedEdges(List<Update> creation, TermCompiler terms) {
    for (Update update : creation) {
      if (update instanceof Update.CreateEdge create) {
        Term key =
            create.properties() instanceof Term.MapOf map
                ? map.entries().getOrDefault(DataMapping.KEY, EMPTY_KEY)
                : EMPTY_KEY;
        edges.add(new MergedEdge(create, terms.compile(key)));
      }
    }
  }

  /** Returns whether an edge exists under one of the identities for {@code row}. */
  boolean hasTakenIdentity(Row row, Execution execution) {
    List<EdgeId> ids = new ArrayList<>();
    for (MergedEdge edge : edges) {
      if (row.slots()[edge.create().sourceSlot()] instanceof VertexId source
          && row.slots()[edge.create().targetSlot()] instanceof VertexId target
          && edge.key().evaluateOrNull(row.slots(), execution) instanceof String key) {
        ids.add(new EdgeId(source, edge.create().label(), target, key));
      }
    }
    return !execution.getReader().findEdges(ids).isEmpty();
  }
}

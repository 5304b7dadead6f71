package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.plan.Step;
import io.raftgraph.cypher.semantic.Term;
import io.raftgraph.cypher.semantic.Update;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Writing steps run row by row, and would read one vertex at a time. This reads ahead the vertices
 * that they name by a label and a key. It only fills the statement's cache, so a key that it cannot
 * compute yet, or computes differently, changes no result.
 */
final class KeyPrefetcher {
  /** {@code keys} gives one key, or a list of them. */
  private record Candidates(Set<String> labels, Evaluator keys) {}

  private final List<Candidates> candidates = new ArrayList<>();

  KeyPrefetcher(Step step, TermCompiler terms) {
    addStep(step, terms);
  }

  private void addStep(Step step, TermCompiler terms) {
    switch (step) {
      case Step.LookUpKeys lookUp when lookUp.verify() ->
          candidates.add(new Candidates(lookUp.labels(), terms.compile(lookUp.keys())));
      case Step.Merge merge -> merge.match().forEach(nested -> addStep(nested, terms));
      case Step.CallWriting call -> call.steps().forEach(nested -> addStep(nested, terms));
      case Step.Write write ->
          write.clauses().stream()
              .flatMap(List::stream)
              .forEach(update -> addUpdate(update, terms));
      default -> {}
    }
  }

  private void addUpdate(Update update, TermCompiler terms) {
    if (update instanceof Update.CreateVertex create
        && create.properties() instanceof Term.MapOf map) {
      Term key = map.entries().get(DataMapping.KEY);
      if (key != null && key.isDeterministic()) {
        candidates.add(new Candidates(Set.of(create.label()), terms.compile(key)));
      }
    }
  }

  void prefetchVertices(List<Row> rows, Execution execution) {
    List<VertexId> ids = new ArrayList<>();
    for (Row row : rows) {
      for (Candidates candidate : candidates) {
        execution.getBudget().countSteps(1);
        Object keys = candidate.keys().evaluateOrNull(row.slots(), execution);
        Object key = keys instanceof List<?> list && list.size() == 1 ? list.getFirst() : keys;
        if (key instanceof String text) {
          candidate
              .labels()
              .forEach(
                  label -> ids.add(execution.getReader().toCurrent(new VertexId(label, text))));
        }
      }
      if (ids.size() >= BatchingSink.BATCH_SIZE) {
        execution.prefetchVertices(ids);
        ids.clear();
      }
    }
    execution.prefetchVertices(ids);
  }
}

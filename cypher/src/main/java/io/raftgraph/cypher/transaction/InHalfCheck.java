package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.graph.TimeWindow;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A statement must see the out edges of a vertex that it writes as of that vertex's version, or
 * later. A read at their targets may be older: it can precede the read of the vertex, and in halves
 * lag. So this repeats such reads at the vertex, and demands the same result.
 */
record InHalfCheck(EdgeReads reads, StoredGraph graph) {
  private static final int BATCH_SIZE = 256;

  /** What the sources of one expansion share. */
  private record Filter(Set<String> labels, List<Condition> conditions) {}

  /** {@code edgeHashes} are the edges from {@code source} that are not confirmed yet. */
  private record Comparison(VertexId source, EdgeRead read, Set<Long> edgeHashes) {
    Expansion.Source toSource() {
      return new Expansion.Source(
          source,
          read.source.vertex(),
          new TimeWindow(read.getOldestTimestampMs(), read.source.window().lastMs()));
    }
  }

  /** The versions of {@code sources} must have been read. */
  void checkSources(Collection<VertexId> sources) {
    Map<Filter, List<Comparison>> comparisons = new LinkedHashMap<>();
    List<VertexId> omittedSources = new ArrayList<>();
    for (VertexId source : sources) {
      Map<EdgeRead, Set<Long>> edgeHashesByRead = reads.findInHalfReads(source);
      edgeHashesByRead.forEach(
          (read, edgeHashes) -> {
            if (!graph.incarnations().hasEnded(read.source.vertex())) {
              comparisons
                  .computeIfAbsent(
                      new Filter(read.expansion.labels(), read.expansion.edgeConditions()),
                      _ -> new ArrayList<>())
                  .add(new Comparison(source, read, edgeHashes));
            }
          });
      if (edgeHashesByRead.keySet().stream().filter(read -> read.source.neighbor() == null).count()
          < reads.getInLists().getReadCount()) {
        omittedSources.add(source);
      }
    }
    for (int start = 0; start < omittedSources.size(); start += BATCH_SIZE) {
      checkOmitted(
          omittedSources.subList(start, Math.min(omittedSources.size(), start + BATCH_SIZE)));
    }
    comparisons.forEach(
        (filter, all) -> {
          for (int start = 0; start < all.size(); start += BATCH_SIZE) {
            checkBatch(filter, all.subList(start, Math.min(all.size(), start + BATCH_SIZE)));
          }
        });
  }

  /** Checks the reads of whole lists that have returned no edge of {@code sources}. */
  private void checkOmitted(List<VertexId> sources) {
    graph.visitEdges(
        reads.getInLists().createExpansion(sources, reads.getConditionNames()),
        match -> requireAgreement(reads.agreesAtTarget(match.edge())));
  }

  private void checkBatch(Filter filter, List<Comparison> batch) {
    Set<String> names =
        filter.conditions().stream().map(Condition::property).collect(Collectors.toSet());
    graph.visitEdges(
        new Expansion(
            batch.stream().map(Comparison::toSource).toList(),
            Direction.OUT,
            filter.labels(),
            Set.of(),
            filter.conditions(),
            List.of(),
            Expansion.NO_LIMIT,
            new PropertySelection(false, names)),
        match -> {
          Comparison comparison = batch.get(match.sourceIndex());
          long edgeHash = ElementHashes.hashEdge(match.edge().id());
          comparison.edgeHashes().remove(edgeHash);
          requireAgreement(reads.agreesOrHasCommitted(comparison.read(), edgeHash, match.edge()));
        });
    for (Comparison comparison : batch) {
      for (long edgeHash : comparison.edgeHashes()) {
        requireAgreement(reads.agreesOrHasCommitted(comparison.read(), edgeHash, null));
      }
    }
  }

  private static void requireAgreement(boolean agrees) {
    if (!agrees) {
      throw ReadValidator.createConflict();
    }
  }
}

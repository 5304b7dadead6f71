package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Mutation;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the conflicts of a statement independent of its plan. The commit expects one stored state
 * of each written element, and every read that could have seen the element must agree with that
 * state, also a read that has omitted it. See journal/cypher-read-validation.md.
 */
final class ReadValidator {
  /** Reads that are forgotten together. */
  private record ReadSet(VertexReads vertices, EdgeReads edges) {}

  private final StoredGraph graph;
  private final Budget budget;
  private final WriteTargets targets;

  /** The last receives new reads. The others have produced the input of batches. */
  private final List<ReadSet> readSets = new ArrayList<>();

  private boolean keepsBatchReads;

  ReadValidator(StoredGraph graph, WriteTargets targets, Budget budget) {
    this.graph = graph;
    this.targets = targets;
    this.budget = budget;
    addReadSet();
  }

  WriteTargets getTargets() {
    return targets;
  }

  VertexReads getVertexReads() {
    return readSets.getLast().vertices();
  }

  EdgeReads getEdgeReads() {
    return readSets.getLast().edges();
  }

  List<EdgeReads> listEdgeReads() {
    return readSets.stream().map(ReadSet::edges).toList();
  }

  /** Precedes the first write of a vertex whose commit will expect {@code stored}. */
  void checkVertex(VertexId id, @Nullable Vertex stored) {
    if (!readSets.stream().allMatch(reads -> reads.vertices().agreesWith(id, stored))) {
      throw createConflict();
    }
  }

  /** Like {@link #checkVertex}. */
  void checkEdge(EdgeId id, @Nullable Edge stored) {
    if (!readSets.stream().allMatch(reads -> reads.edges().agreesWith(id, stored))) {
      throw createConflict();
    }
  }

  /** Keeps the version of an evicted vertex for the batches, each of which clears the cache. */
  void addEvicted(VertexId id, @Nullable Vertex stored) {
    if (targets.hasVertices() && targets.hasBatches()) {
      getVertexReads().addEvicted(id, stored);
    }
  }

  /** Records that the statement deletes {@code id}, so that its absence is no conflict. */
  void markDeleted(EdgeId id) {
    readSets.forEach(reads -> reads.edges().getReturnedEdges().markDeleted(id));
  }

  /** Follows the last read before the {@code written} vertices are committed. */
  void checkInHalves(Collection<VertexId> written) {
    if (targets.hasVertices()) {
      for (ReadSet reads : readSets) {
        new InHalfCheck(reads.edges(), graph).checkSources(written);
      }
    }
  }

  /**
   * Precedes the batches of one {@code CALL}. The reads so far apply to all of them. Those of a
   * batch end with it, unless {@code feedsWrites}: a later clause writes, and sees its results.
   */
  void beginBatches(VertexCache cache, boolean feedsWrites) {
    keepsBatchReads = feedsWrites;
    if (feedsWrites) {
      getVertexReads().useAllProperties();
    } else {
      addForgottenVertices(cache);
      addReadSet();
    }
  }

  /**
   * Follows the commit of a batch, whose {@code mutations} have resulted in {@code versions}, and
   * clears {@code cache}.
   */
  void finishBatch(
      VertexCache cache, WriteBuffer buffer, List<Mutation> mutations, long[] versions) {
    if (keepsBatchReads) {
      addForgottenVertices(cache);
    }
    cache.clear();
    if (!keepsBatchReads) {
      getVertexReads().releaseMemory();
      getEdgeReads().releaseMemory();
      readSets.removeLast();
      addReadSet();
    }
    for (ReadSet reads : readSets) {
      buffer.vertices.forEach(
          (id, change) -> {
            if (change.merged && change.properties != null) {
              reads.vertices().addCommitted(id, null);
            }
          });
      for (int index = 0; index < versions.length; index++) {
        addCommitted(reads, mutations.get(index), versions[index]);
      }
    }
  }

  static CypherException createConflict() {
    return new CypherException(
        ErrorKind.WRITE_CONFLICT,
        "Another transaction has changed a node or relationship that this one writes, since this one read it");
  }

  private void addCommitted(ReadSet reads, Mutation mutation, long version) {
    Incarnations incarnations = graph.incarnations();
    if (mutation instanceof Mutation.PutVertex put) {
      VertexId id = incarnations.toCurrent(put.id());
      reads.vertices().addCommitted(id, new Vertex(id, put.properties(), version));
    } else if (mutation instanceof Mutation.PutEdge put) {
      reads.edges().addCommitted(incarnations.toCurrent(put.id()), version);
    } else if (mutation instanceof Mutation.DeleteEdge delete) {
      reads.edges().addCommitted(incarnations.toCurrent(delete.id()), 0);
    }
  }

  private void addForgottenVertices(VertexCache cache) {
    if (targets.hasVertices()) {
      cache.visitEntries(getVertexReads()::addForgotten);
    }
  }

  private void addReadSet() {
    readSets.add(
        new ReadSet(new VertexReads(budget), new EdgeReads(targets.hasDetachedVertices(), budget)));
  }
}

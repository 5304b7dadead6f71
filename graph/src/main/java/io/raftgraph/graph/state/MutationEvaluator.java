package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.mutation.PropertyMerger;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.mutation.Rejection.RejectedException;
import io.raftgraph.graph.mutation.ResultWriter;
import io.raftgraph.graph.schema.SchemaEnforcer;
import io.raftgraph.graph.state.PendingGraph.Element;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.PropertyFilter;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.Change.Operation;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.MergeLock;
import io.raftgraph.protocol.v1.MergeSearch;
import io.raftgraph.protocol.v1.Mutation.KindCase;
import io.raftgraph.protocol.v1.MutationResult.Outcome;
import io.raftgraph.protocol.v1.UnchangedEdges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns single mutations into changes of the open entry. It must keep no state between requests,
 * because the {@link Evaluator} replaces it to release its buffers.
 */
final class MutationEvaluator {
  private record CompiledFilter(Slice encoded, PropertyFilter filter) {}

  private final ShardState state;
  private final EntryWriter entry;
  private final PendingGraph graph;
  private final DeletionEvaluator deletions;
  private final RunningDeletions runningDeletions;
  private final ResultWriter results;
  private final long versionOffset;
  private final SchemaEnforcer schema;
  private final WindowLimitChecker windowLimits;
  private final MergeLocks mergeLocks;
  private final PropertyMerger merger = new PropertyMerger();
  private final ChangeView edgeChange = new ChangeView();
  private @Nullable CompiledFilter lastFilter;

  MutationEvaluator(
      ShardState state,
      EntryWriter entry,
      PendingGraph graph,
      DeletionEvaluator deletions,
      RunningDeletions runningDeletions,
      ResultWriter results,
      long versionOffset,
      SchemaEnforcer schema,
      MergeLocks mergeLocks) {
    this.mergeLocks = mergeLocks;
    this.schema = schema;
    this.state = state;
    this.entry = entry;
    this.graph = graph;
    this.deletions = deletions;
    this.runningDeletions = runningDeletions;
    this.results = results;
    this.windowLimits = new WindowLimitChecker(state.getGraph(), graph, deletions);
    this.versionOffset = versionOffset;
  }

  /**
   * Appends the changes of {@code mutation} and adds its result.
   *
   * @throws RejectedException if the caller must roll back the request
   */
  void evaluate(MutationView mutation, RemoteDeletions remoteDeletions) {
    schema.checkNames(mutation);
    if (!mutation.cypherCondition.isEmpty() && mutation.kind != KindCase.DELETE_VERTEX) {
      MergeLock lock = mutation.cypherCondition.parseMessage(MergeLock.parser());
      mergeLocks.applyAction(lock, entry.loggedTimeMs());
      if (lock.getAction() == MergeLock.Action.ABANDON
          || lock.getAction() == MergeLock.Action.PROBE) {
        results.addResult(Outcome.UNCHANGED, 0);
        return;
      }
      if (lock.hasSearch()) {
        checkSearch(mutation, lock.getSearch());
      }
    }
    switch (mutation.kind) {
      case PUT_VERTEX -> putVertex(mutation);
      case PUT_EDGE -> putEdge(mutation, remoteDeletions);
      case DELETE_VERTEX -> deleteVertex(mutation);
      case DELETE_EDGE -> deleteEdge(mutation);
      case DELETE_EDGES ->
          results.addResult(deletions.stage(mutation) ? Outcome.DELETED : Outcome.UNCHANGED, 0);
      case KIND_NOT_SET -> throw new IllegalArgumentException("mutation has no kind");
    }
  }

  /** See {@link Evaluator#deleteEdgesAtVersions}. Adds an edge that it locks to {@code locks}. */
  void deleteEdgeAtVersion(MutationView delete, List<Slice> locks) {
    Element edge = findEdge(delete);
    if (edge != null && edge.version == delete.expectedVersion) {
      appendEdgeChange(delete, edge, null, edge.timestampMs);
    } else if (edge != null && (delete.cause == Cause.ERASURE || delete.mustExist)) {
      locks.add(runningDeletions.lockEdge(delete));
    }
  }

  private void checkSearch(MutationView mutation, MergeSearch search) {
    if (state.getLateMerges().conflictsWith(search)
        || (mutation.isEdge()
            && !search.getNextKey().isEmpty()
            && graph.findEdge(
                    mutation.vertex,
                    EdgeDirection.OUT,
                    mutation.label,
                    mutation.target,
                    Slice.of(search.getNextKey()))
                != null)) {
      throw new RejectedException(Rejection.CONDITION_FAILED);
    }
    if (search.getIsLate()) {
      mergeLocks.addLateMerge(search);
    }
  }

  private void putVertex(MutationView put) {
    runningDeletions.checkNotBeingDeleted(put.vertex);
    Element vertex = checkCondition(put, graph.findVertex(put.vertex));
    Slice after =
        schema.checkPut(put, merger.applyPut(vertex == null ? null : vertex.properties, put));
    if (vertex != null && after.equals(vertex.properties)) {
      results.addResult(Outcome.UNCHANGED, vertex.version);
      return;
    }
    results.addResult(
        vertex == null ? Outcome.CREATED : Outcome.UPDATED,
        graph.appendVertexChange(put.vertex, vertex, after, put.cause));
  }

  private void deleteVertex(MutationView delete) {
    runningDeletions.checkNotBeingDeleted(delete.vertex);
    Element vertex =
        checkCondition(
            delete, deletions.isStaged(delete.vertex) ? null : graph.findVertex(delete.vertex));
    if (vertex == null) {

      results.addResult(Outcome.UNCHANGED, 0);
    } else if (delete.requiresNoEdges && deletions.hasRemainingEdges(delete.parseSelector())) {
      throw new RejectedException(Rejection.VERTEX_HAS_EDGES);
    } else if (!delete.cypherCondition.isEmpty()
        && deletions.hasChangedEdge(
            delete, delete.cypherCondition.parseMessage(UnchangedEdges.parser()))) {
      throw new RejectedException(Rejection.EDGE_CHANGED);
    } else if (deletions.stage(delete)) {
      results.addResult(Outcome.DELETED, 0);
    } else {
      results.addResult(
          Outcome.DELETED, graph.appendVertexChange(delete.vertex, vertex, null, delete.cause));
    }
  }

  private void putEdge(MutationView put, RemoteDeletions remoteDeletions) {
    Element edge = findEdge(put);
    if (edge != null && runningDeletions.blocksUpdate(put, edge)) {
      throw new RejectedException(Rejection.DELETION_IN_PROGRESS);
    }
    checkVersionIsCurrent(put, edge);
    checkCondition(put, edge);
    Slice after = schema.checkPut(put, merger.applyPut(edge == null ? null : edge.properties, put));
    if (edge == null) {
      graph.ensureOwner(put.vertex);
      long timestampMs = put.hasTimestamp ? put.timestampMs : entry.loggedTimeMs();
      results.addResult(Outcome.CREATED, appendPut(put, null, after, timestampMs));
      return;
    }
    boolean keepsTimestamp =
        !put.hasTimestamp
            || put.keepsTimestamp
            || (put.keepsLaterTimestamp && edge.timestampMs > put.timestampMs);
    long timestampMs = keepsTimestamp ? edge.timestampMs : put.timestampMs;
    // Only a new version lets the edge survive a deletion that began before this put.
    if (timestampMs == edge.timestampMs
        && after.equals(edge.properties)
        && !runningDeletions.isBeingDeleted(put, edge)
        && !needsNewVersion(put, edge, remoteDeletions)) {
      results.addResult(Outcome.UNCHANGED, edge.version);
    } else {
      results.addResult(Outcome.UPDATED, appendPut(put, edge, after, timestampMs));
    }
  }

  private boolean needsNewVersion(MutationView put, Element edge, RemoteDeletions deletions) {
    return switch (deletions.getAction(
        put.target, put.label, edge, needsCurrentVersion(put), state)) {
      case KEEP_VERSION -> false;
      case RAISE_VERSION -> true;
      case WAIT -> throw new RejectedException(Rejection.DELETION_IN_PROGRESS);
    };
  }

  /** Returns the new version. The limits then see the edge like any other pending one. */
  private long appendPut(
      MutationView put, @Nullable Element before, Slice after, long timestampMs) {
    long version = appendEdgeChange(put, before, after, timestampMs);
    if (!put.windowLimits.isEmpty()) {
      windowLimits.checkLimits(put, after, timestampMs);
    }
    return version;
  }

  private void deleteEdge(MutationView delete) {
    Element edge = findEdge(delete);
    checkVersionIsCurrent(delete, edge);
    checkCondition(delete, edge);
    if (edge == null) {
      results.addResult(Outcome.UNCHANGED, 0);
    } else {
      results.addResult(Outcome.DELETED, appendEdgeChange(delete, edge, null, edge.timestampMs));
    }
  }

  /** Appends the out half, and the in half if it is in this shard; returns the new version. */
  private long appendEdgeChange(
      MutationView mutation, @Nullable Element before, @Nullable Slice after, long timestampMs) {
    edgeChange.operation = after == null ? Operation.DELETE_OUT_EDGE : Operation.PUT_OUT_EDGE;
    edgeChange.source.wrap(mutation.vertex);
    edgeChange.label.wrap(mutation.label);
    edgeChange.target.wrap(mutation.target);
    edgeChange.key.wrap(mutation.key);
    edgeChange.timestampMs = timestampMs;
    edgeChange.beforeTimestampMs = before == null ? timestampMs : before.timestampMs;
    edgeChange.hasBeforeTimestamp =
        edgeChange.beforeTimestampMs != timestampMs && state.getFeatureLevel() >= 2;
    edgeChange.edgeVersion = entry.nextSequence() + versionOffset;
    boolean isErased =
        after == null && before != null && runningDeletions.isBeingErased(mutation, before);
    if (after == null) {
      runningDeletions.unlockEdge(mutation);
    }
    PendingGraph.setImages(edgeChange, before, after, isErased ? Cause.ERASURE : mutation.cause);
    graph.appendEdgeChange(edgeChange);
    if (state.getShardOf(mutation.target) == state.getShard()) {
      graph.appendMirror(edgeChange);
    }
    return edgeChange.edgeVersion;
  }

  private @Nullable Element findEdge(MutationView mutation) {
    return graph.findEdge(
        mutation.vertex, EdgeDirection.OUT, mutation.label, mutation.target, mutation.key);
  }

  /** A deletion is ordered at its start, so the version of an edge that it covers is outdated. */
  private void checkVersionIsCurrent(MutationView mutation, @Nullable Element edge) {
    if (needsCurrentVersion(mutation)
        && edge != null
        && runningDeletions.isBeingDeleted(mutation, edge)) {
      throw new RejectedException(Rejection.DELETION_IN_PROGRESS);
    }
  }

  private static boolean needsCurrentVersion(MutationView mutation) {
    // A put that only tests the edge must not let it survive.
    boolean isCheck =
        mutation.mustExist
            && mutation.isPut()
            && !mutation.isReplace
            && !mutation.hasTimestamp
            && mutation.properties.isEmpty()
            && mutation.increments.isEmpty();
    return mutation.hasExpectedVersion || isCheck;
  }

  private @Nullable Element checkCondition(MutationView mutation, @Nullable Element element) {
    if (mutation.hasExpectedVersion
        && mutation.expectedVersion != (element == null ? 0 : element.version)) {
      throw new RejectedException(Rejection.CONDITION_FAILED);
    }
    if (mutation.mustExist && element == null) {
      throw new RejectedException(Rejection.ELEMENT_MISSING);
    }
    if (!mutation.filter.isEmpty()
        && !compileFilter(mutation.filter).matches(element == null ? (_, _) -> false : element)) {
      throw new RejectedException(Rejection.FILTER_MISMATCH);
    }
    return element;
  }

  private PropertyFilter compileFilter(Slice encoded) {
    if (lastFilter == null || !lastFilter.encoded.equals(encoded)) {
      lastFilter =
          new CompiledFilter(
              encoded.copy(), new PropertyFilter(encoded.parseMessage(Filter.parser())));
    }
    return lastFilter.filter;
  }
}

package io.raftgraph.testing.history;

import static java.util.Objects.requireNonNull;

import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each operation can be placed in its shard's log in real-time order (P2, P3, P8, P11).
 *
 * <p>The log fixes the order of the writes, so no search is needed. Operations are taken in the
 * order of their completion. Each is placed at the lowest sequence that explains its result and is
 * not below anything observed before it began. A lower position only leaves more room for later
 * operations, so this finds a valid placement whenever one exists.
 */
final class LinearizabilityChecker {
  private final CommittedLog log;
  private final List<ShardTimeline> timelines;
  private final WriteChecker writes;
  private final EdgeChecker edges;
  private final Map<String, Map<Integer, Long>> sequencesByBookmark = new HashMap<>();

  /** What a read must include: all that was committed before a time, and a bookmark's writes. */
  private record Requirement(Operation operation, String promise, long sinceNs, String bookmark) {}

  LinearizabilityChecker(
      CommittedLog log, List<ShardTimeline> timelines, WriteChecker writes, EdgeChecker edges) {
    this.log = log;
    this.timelines = timelines;
    this.writes = writes;
    this.edges = edges;
  }

  /** Must be called in the order of {@link Operation#endNs}. */
  void checkOperation(Operation operation) {
    if (operation.request() instanceof WriteRequest request) {
      checkWrite(operation, request);
    } else if (operation.result() instanceof GetResponse response) {
      checkGet(operation, (GetRequest) operation.request(), response);
    } else if (operation.result() instanceof TraverseResponse response) {
      checkEdgeList(operation, (TraverseRequest) operation.request(), response);
    }
  }

  private void checkWrite(Operation operation, WriteRequest request) {
    Requirement requirement =
        new Requirement(operation, "P2", writes.getFirstAttempt(request).startNs(), "");
    if (operation.hasFailedWith(ErrorCode.CONDITION_FAILED)) {
      PutVertex put = request.getMutations(0).getPutVertex();
      placeRead(
          requirement,
          ElementId.ofVertex(put.getVertex()),
          state ->
              put.hasExpectedVersion()
                  && WriteChecker.getVersion(state) != put.getExpectedVersion());
    }
    List<MutationResult> results = operation.getMutationResults();
    for (int index = 0; index < results.size(); index++) {
      MutationResult result = results.get(index);
      ElementId element = ElementId.of(request.getMutations(index));
      if (result.getVersion() != 0) {
        Change change = requireNonNull(log.getTimeline(element).get(result.getVersion()));
        placeAcknowledgement(operation, change);
        if (change.hasEdge()) {
          placeAcknowledgement(operation, edges.getMirror(change));
        } else if (!change.hasAfter()) {
          checkCascade(requirement, element);
        }
      } else if (result.getOutcome() == MutationResult.Outcome.UNCHANGED) {
        placeRead(requirement, element, Objects::isNull);
      }
    }
  }

  /** An edge that a deleted vertex had at the start survives only if it changed meanwhile. */
  private void checkCascade(Requirement requirement, ElementId vertex) {
    long startSequence = getLowestSequence(requirement, log.getShard(vertex));
    for (ElementId element : log.getElementsOf(vertex.owner())) {
      Change initial = log.getState(element, startSequence);
      placeRead(requirement, element, state -> state == null || !state.equals(initial));
    }
  }

  private void placeAcknowledgement(Operation operation, Change change) {
    int shard = log.getShard(ElementId.of(change));
    if (!timelines.get(shard).observeSequence(change.getSequence(), operation.endNs())) {
      throw new PromiseViolation(
          change.hasEdge() ? "P8" : "P1", change, "committed after its acknowledgement", operation);
    }
    if (operation.result() instanceof WriteResponse response) {
      sequencesByBookmark
          .computeIfAbsent(response.getBookmark(), _ -> new HashMap<>())
          .merge(shard, change.getSequence(), Math::max);
    }
  }

  private void checkGet(Operation operation, GetRequest request, GetResponse response) {
    ElementId element =
        request.hasVertex()
            ? ElementId.ofVertex(request.getVertex())
            : ElementId.ofOutHalf(request.getEdge().getSource(), request.getEdge().getTarget());
    long maxLagMs = request.hasMaxLagMs() ? request.getMaxLagMs() : Long.MAX_VALUE;
    placeRead(
        createRequirement(
            operation,
            request.getConsistency(),
            maxLagMs,
            request.getBookmark(),
            response.getShards(0)),
        element,
        state ->
            state == null
                ? !response.getFound()
                : response.getFound()
                    && state.getSequence() == response.getVersion()
                    && hasContent(state, response.getPropertiesList(), response.getTimestampMs()));
  }

  private void checkEdgeList(
      Operation operation, TraverseRequest request, TraverseResponse response) {
    boolean isOut = request.getSteps(0).getDirection() == Direction.OUT;
    long maxLagMs = request.hasMaxLagMs() ? request.getMaxLagMs() : Long.MAX_VALUE;
    Requirement requirement =
        createRequirement(
            operation,
            request.getConsistency(),
            maxLagMs,
            request.getBookmark(),
            response.getShards(0));
    Map<VertexId, Edge> edgesByNeighbor = new HashMap<>();
    for (Edge edge : response.getEdgesList()) {
      edgesByNeighbor.put(isOut ? edge.getTarget() : edge.getSource(), edge);
    }
    boolean returnsEdges = request.getResult() == TraverseRequest.Result.EDGES;
    for (Vertex neighbor : returnsEdges ? List.<Vertex>of() : response.getVerticesList()) {
      edgesByNeighbor.put(
          Elements.createVertexId(neighbor.getLabel(), neighbor.getKey()),
          Edge.getDefaultInstance());
    }
    int explainedCount = 0;
    for (ElementId element : log.getElementsOf(request.getStart(0))) {
      if (element.kind() == (isOut ? ElementId.Kind.OUT_HALF : ElementId.Kind.IN_HALF)) {
        Edge edge = edgesByNeighbor.get(element.neighbor());
        explainedCount += edge == null ? 0 : 1;
        placeRead(
            requirement,
            element,
            state ->
                state == null
                    ? edge == null
                    : edge != null
                        && (!returnsEdges
                            || hasContent(state, edge.getPropertiesList(), edge.getTimestampMs())));
      }
    }
    if (explainedCount != response.getEdgesCount() + response.getVerticesCount()
        || response.getTruncated()) {
      throw new PromiseViolation("P11", "unknown, repeated or truncated edges in", operation);
    }
  }

  static boolean hasContent(Change state, List<Property> properties, long timestampMs) {
    return state.getAfter().getPropertiesList().equals(properties)
        && state.getEdge().getTimestampMs() == timestampMs;
  }

  private static Requirement createRequirement(
      Operation operation,
      Consistency consistency,
      long maxLagMs,
      String bookmark,
      ShardRead read) {
    if (consistency == Consistency.LEADER) {
      return new Requirement(operation, "P2", operation.startNs(), bookmark);
    }
    if (read.getLagMs() > maxLagMs) {
      throw new PromiseViolation("P3", "lag_ms exceeds max_lag_ms in", operation);
    }
    long lagNs = TimeUnit.MILLISECONDS.toNanos(Math.min(read.getLagMs(), Integer.MAX_VALUE));
    return new Requirement(operation, "P3", operation.startNs() - lagNs, bookmark);
  }

  private long getLowestSequence(Requirement requirement, int shard) {
    return Math.max(
        timelines.get(shard).getCommittedSequence(requirement.sinceNs()),
        sequencesByBookmark.getOrDefault(requirement.bookmark(), Map.of()).getOrDefault(shard, 0L));
  }

  private void placeRead(
      Requirement requirement, ElementId element, Predicate<@Nullable Change> explainsResult) {
    int shard = log.getShard(element);
    long lowestSequence = getLowestSequence(requirement, shard);
    Long sequence = lowestSequence;
    while (sequence != null && !explainsResult.test(log.getState(element, sequence))) {
      sequence = log.getTimeline(element).higherKey(sequence);
    }
    Operation operation = requirement.operation();
    if (sequence == null || !timelines.get(shard).observeSequence(sequence, operation.endNs())) {
      throw new PromiseViolation(
          requirement.promise(),
          operation + " matches no state of " + element + " from sequence " + lowestSequence,
          "on, where it was",
          log.getState(element, lowestSequence));
    }
  }
}

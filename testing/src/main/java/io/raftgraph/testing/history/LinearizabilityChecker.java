package io.raftgraph.testing.history;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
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
  private final PageChecker pages = new PageChecker();

  /**
   * What a read must include: all that was committed before a time per shard, and a bookmark's
   * writes.
   */
  private record Requirement(
      Operation operation, String promise, IntToLongFunction sinceNs, String bookmark) {}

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
      checkTraversal(operation, (TraverseRequest) operation.request(), response);
    } else if (operation.result() instanceof FindPathsResponse response) {
      FindPathsRequest request = (FindPathsRequest) operation.request();
      long maxLagMs = request.hasMaxLagMs() ? request.getMaxLagMs() : Long.MAX_VALUE;
      createTraversalChecker(
              createRequirement(
                  operation,
                  request.getConsistency(),
                  maxLagMs,
                  request.getBookmark(),
                  response.getShardsList()))
          .checkPathSearch(request, response);
    }
  }

  private void checkWrite(Operation operation, WriteRequest request) {
    Requirement requirement =
        new Requirement(operation, "P2", _ -> writes.getFirstAttempt(request).startNs(), "");
    if (operation.hasFailedWith(ErrorCode.CONDITION_FAILED)) {
      Mutation mutation = request.getMutations(0);
      placeRead(
          requirement,
          ElementId.of(mutation),
          state -> !MutationRules.satisfiesConditions(mutation, state));
    }
    List<MutationResult> results = operation.getMutationResults();
    for (int index = 0; index < results.size(); index++) {
      MutationResult result = results.get(index);
      Mutation mutation = request.getMutations(index);
      ElementId element = ElementId.of(mutation);
      if (mutation.hasDeleteEdges()) {
        if (result.getOutcome() != MutationResult.Outcome.FAILED) {
          checkDeletedEdges(requirement, mutation);
        }
      } else if (result.getVersion() != 0) {
        Change change = requireNonNull(log.getTimeline(element).get(result.getVersion()));
        placeAcknowledgement(operation, change);
        if (change.hasEdge() && operation.awaitsInHalves()) {
          placeAcknowledgement(operation, edges.getMirror(change));
        } else if (change.hasVertex() && !change.hasAfter()) {
          checkCascade(requirement, element);
        }
      } else if (result.getOutcome() == MutationResult.Outcome.UNCHANGED) {
        placeRead(
            requirement,
            element,
            state -> state == null && MutationRules.satisfiesConditions(mutation, null));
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

  /** A selected edge that existed at the start survives only if it changed meanwhile. */
  private void checkDeletedEdges(Requirement requirement, Mutation mutation) {
    ElementId vertex = ElementId.of(mutation);
    long startSequence = getLowestSequence(requirement, log.getShard(vertex));
    for (ElementId element : log.getElementsOf(vertex.owner())) {
      Change initial = log.getState(element, startSequence);
      if (initial != null && MutationRules.selectsHalf(mutation, element, initial)) {
        placeRead(requirement, element, state -> !initial.equals(state));
      }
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
    GetRequest.EdgeId edge = request.getEdge();
    ElementId element =
        request.hasVertex()
            ? ElementId.ofVertex(request.getVertex())
            : ElementId.ofOutHalf(
                edge.getSource(), edge.getLabel(), edge.getTarget(), edge.getKey());
    if (response.getShardsList().stream()
        .noneMatch(read -> read.getShard() == log.getShard(element))) {
      throw new PromiseViolation("P3", "shards omits the shard that was read in", operation);
    }
    long maxLagMs = request.hasMaxLagMs() ? request.getMaxLagMs() : Long.MAX_VALUE;
    placeRead(
        createRequirement(
            operation,
            request.getConsistency(),
            maxLagMs,
            request.getBookmark(),
            response.getShardsList()),
        element,
        state ->
            state == null
                ? !response.getFound()
                : response.getFound()
                    && state.getSequence() == response.getVersion()
                    && hasContent(
                        projectState(state, request.getPropertiesList()),
                        response.getPropertiesList(),
                        response.getTimestampMs()));
  }

  /** Keeps the properties with {@code names}, or all if that is empty. */
  private static Change projectState(Change state, List<String> names) {
    List<Property> selected =
        state.getAfter().getPropertiesList().stream()
            .filter(property -> names.isEmpty() || names.contains(property.getName()))
            .toList();
    return state.toBuilder().setAfter(PropertyMap.newBuilder().addAllProperties(selected)).build();
  }

  private void checkTraversal(
      Operation operation, TraverseRequest request, TraverseResponse response) {
    long maxLagMs = request.hasMaxLagMs() ? request.getMaxLagMs() : Long.MAX_VALUE;
    Requirement requirement =
        createRequirement(
            operation,
            request.getConsistency(),
            maxLagMs,
            request.getBookmark(),
            response.getShardsList());
    TraversalChecker checker = createTraversalChecker(requirement);
    if (request.getPageSize() > 0) {
      pages.checkPage(request, response, checker);
      return;
    }
    checker.checkTraversal(request, response);
    if (readsWholeEdgeList(request) && !response.getTruncated()) {
      placeEdgeList(requirement, request, response);
    }
  }

  private TraversalChecker createTraversalChecker(Requirement requirement) {
    Operation operation = requirement.operation();
    return new TraversalChecker(
        operation,
        requirement.promise(),
        new ReadWindow(
            log,
            shard -> getLowestSequence(requirement, shard),
            shard -> timelines.get(shard).getHighestSequence(operation.endNs())));
  }

  private static boolean readsWholeEdgeList(TraverseRequest request) {
    Step step = request.getSteps(0);
    return request.getStartCount() == 1
        && request.getStepsCount() == 1
        && !request.getExcludeStart()
        && (request.getResult() == TraverseRequest.Result.EDGES
            || request.getResult() == TraverseRequest.Result.VERTICES)
        && !(step.hasFromMs() || step.hasToMs() || step.hasEdgeFilter() || step.hasVertexFilter());
  }

  /** Places the read at the lowest sequence at which the whole list had the returned content. */
  private void placeEdgeList(
      Requirement requirement, TraverseRequest request, TraverseResponse response) {
    boolean returnsEdges = request.getResult() == TraverseRequest.Result.EDGES;
    Set<Message> returned = new HashSet<>();
    response
        .getEdgesList()
        .forEach(edge -> returned.add(edge.toBuilder().clearProperties().build()));
    response
        .getVerticesList()
        .forEach(
            vertex -> returned.add(Elements.createVertexId(vertex.getLabel(), vertex.getKey())));
    List<ElementId> halves =
        log.getElementsOf(request.getStart(0)).stream()
            .filter(element -> StepSelection.matchesIdentity(element, request.getSteps(0)))
            .toList();
    int shard = log.getShard(ElementId.ofVertex(request.getStart(0)));
    for (long sequence = getLowestSequence(requirement, shard); sequence != Long.MAX_VALUE; ) {
      Set<Message> expected = new HashSet<>();
      long nextSequence = Long.MAX_VALUE;
      for (ElementId half : halves) {
        Change state = log.getState(half, sequence);
        if (state != null) {
          expected.add(returnsEdges ? state.getEdge() : half.neighbor());
        }
        nextSequence =
            Math.min(
                nextSequence,
                Objects.requireNonNullElse(
                    log.getTimeline(half).higherKey(sequence), Long.MAX_VALUE));
      }
      if (expected.equals(returned)
          && timelines.get(shard).observeSequence(sequence, requirement.operation().endNs())) {
        return;
      }
      sequence = nextSequence;
    }
    throw new PromiseViolation(
        requirement.promise(), "no instant explains the edge list of", requirement.operation());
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
      List<ShardRead> reads) {
    if (consistency == Consistency.LEADER) {
      return new Requirement(operation, "P2", _ -> operation.startNs(), bookmark);
    }
    Map<Integer, Long> sinceNsByShard = new HashMap<>();
    for (ShardRead read : reads) {
      if (read.getLagMs() > maxLagMs) {
        throw new PromiseViolation("P3", "lag_ms exceeds max_lag_ms in", operation);
      }
      long lagNs = TimeUnit.MILLISECONDS.toNanos(Math.min(read.getLagMs(), Integer.MAX_VALUE));
      sinceNsByShard.put(read.getShard(), operation.startNs() - lagNs);
    }
    // A response that omits a shard has admitted no lag for it.
    return new Requirement(
        operation,
        "P3",
        shard -> sinceNsByShard.getOrDefault(shard, operation.startNs()),
        bookmark);
  }

  private long getLowestSequence(Requirement requirement, int shard) {
    return Math.max(
        timelines.get(shard).getCommittedSequence(requirement.sinceNs().applyAsLong(shard)),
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

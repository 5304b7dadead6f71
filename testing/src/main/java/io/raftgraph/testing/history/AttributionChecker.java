package io.raftgraph.testing.history;

import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that each change names the request that caused it. Each request must have been sent by the
 * principal that {@link #getPrincipal} returns, which identifies it also where no id is recorded.
 */
public final class AttributionChecker {
  private final CommittedLog log;
  private final WriteChecker writes;
  private final EdgeChecker edges;
  private final boolean hasTtl;
  private final long switchStartNs;
  private final long switchEndNs;
  private final Map<String, Operation> firstAttemptsByPrincipal = new HashMap<>();
  private final Map<String, Long> responseTimesNsByPrincipal = new HashMap<>();

  /**
   * Indexes {@code history}, which must have passed {@link HistoryChecker}.
   *
   * @param switchStartNs when the schema with {@code attribution: request} was first sent
   * @param switchEndNs when it was acknowledged. Either time is {@link Long#MAX_VALUE} for never
   */
  public AttributionChecker(
      History history, List<List<Change>> changesByShard, long switchStartNs, long switchEndNs) {
    this.switchStartNs = switchStartNs;
    this.switchEndNs = switchEndNs;
    hasTtl =
        history.getOperations().stream()
            .anyMatch(operation -> operation.request() instanceof EdgeTtl);
    log = new CommittedLog(changesByShard);
    writes = new WriteChecker(log, history.getOperations());
    edges = new EdgeChecker(log);
    for (Operation operation : history.getOperations()) {
      if (operation.request() instanceof WriteRequest request) {
        firstAttemptsByPrincipal.putIfAbsent(getPrincipal(request), operation);
        if (operation.result() instanceof WriteResponse) {
          responseTimesNsByPrincipal.merge(getPrincipal(request), operation.endNs(), Math::min);
        }
      }
    }
  }

  public static String getPrincipal(WriteRequest request) {
    return "job-" + request.getRequestId();
  }

  /** Throws the first {@link PromiseViolation} that it finds. */
  public void checkChanges() {
    writes.checkWrites();
    edges.checkEdges();
    for (int shard = 0; shard < log.getShardCount(); shard++) {
      log.getChanges(shard).forEach(this::checkChange);
    }
  }

  private void checkChange(Change change) {
    if (change.hasEdge()) {
      Change mirror = edges.getMirror(change);
      if (!mirror.getPrincipal().equals(change.getPrincipal())
          || !mirror.getRequestId().equals(change.getRequestId())) {
        throw new PromiseViolation("attribution", "the other half of", change, "is", mirror);
      }
    }
    if (change.getCause() == Change.Cause.EXPIRY) {
      if (!change.getPrincipal().isEmpty() || !change.getRequestId().isEmpty()) {
        throw new PromiseViolation("attribution", "an expiry names a request:", change);
      }
      return;
    }
    if (hasTtl && isExpiryDuringErasure(change)) {
      return;
    }
    Operation named = firstAttemptsByPrincipal.get(change.getPrincipal());
    Operation knownCause = writes.findCause(change);
    if (named == null
        || (knownCause != null && !knownCause.request().equals(named.request()))
        || ((WriteRequest) named.request())
            .getMutationsList().stream().noneMatch(mutation -> canCause(mutation, change))) {
      throw new PromiseViolation("attribution", change, "was not caused by", named);
    }
    long responseTimeNs =
        responseTimesNsByPrincipal.getOrDefault(change.getPrincipal(), Long.MAX_VALUE);
    boolean hasExpectedId =
        change.getRequestId().isEmpty()
            ? named.startNs() <= switchEndNs
            : change.getRequestId().equals(((WriteRequest) named.request()).getRequestId())
                && responseTimeNs >= switchStartNs;
    if (!hasExpectedId) {
      throw new PromiseViolation("attribution", change, "has the wrong request id for", named);
    }
  }

  /** An edge that expires while an erasure selects it has the cause of the erasure. */
  private static boolean isExpiryDuringErasure(Change change) {
    return change.getCause() == Change.Cause.ERASURE
        && change.hasEdge()
        && change.getEdge().getTimestampMs() < Workload.OLD_TIMESTAMP_LIMIT_MS
        && change.getPrincipal().isEmpty()
        && change.getRequestId().isEmpty();
  }

  private static boolean canCause(Mutation mutation, Change change) {
    ElementId changed = ElementId.of(change);
    ElementId mutated = ElementId.of(mutation);
    boolean isPut = mutation.hasPutVertex() || mutation.hasPutEdge();
    if (change.hasVertex()) {
      // An edge creates its endpoints, and a deleted vertex is put again if an edge survived.
      return mutation.hasPutEdge()
          ? change.hasAfter()
              && List.of(mutated.owner(), mutated.neighbor()).contains(changed.owner())
          : mutated.equals(changed) && (isPut ? change.hasAfter() : mutation.hasDeleteVertex());
    }
    if (mutation.hasDeleteVertex() || mutation.hasDeleteEdges()) {
      return !change.hasAfter()
          && List.of(changed.owner(), changed.neighbor()).contains(mutated.owner());
    }
    return isPut == change.hasAfter() && List.of(changed, changed.getOtherHalf()).contains(mutated);
  }
}

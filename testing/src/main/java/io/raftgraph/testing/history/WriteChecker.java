package io.raftgraph.testing.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the log against the writes: every acknowledged mutation is in it (P1), none twice (P9), no
 * refused one, each shard's part of a request wholly or not at all, and nothing without a cause.
 */
final class WriteChecker {
  private final CommittedLog log;
  private final Map<String, List<Operation>> attemptsByRequestId = new LinkedHashMap<>();
  private final Map<String, Change> putsByWriter = new HashMap<>();
  private final IdentityHashMap<Change, Operation> firstAttemptsByEffect = new IdentityHashMap<>();

  /** How many deletes of each element may have taken effect without reporting their version. */
  private final Map<ElementId, Integer> unreportedDeleteCounts = new HashMap<>();

  /** The highest version that a delete of each element has reported. */
  private final Map<ElementId, Long> lastDeleteVersions = new HashMap<>();

  /** A {@code delete_edges} or an erasure of a vertex, and the sequences at which it may delete. */
  private record RangeDelete(Mutation mutation, long afterSequence, long lastSequence) {}

  private final List<RangeDelete> rangeDeletes = new ArrayList<>();

  /** By shard and time: the highest version that a write had reported. */
  private final Map<Integer, TreeMap<Long, Long>> reportedVersionsByShard = new HashMap<>();

  private final Set<String> labelsWithTtl = new HashSet<>();

  WriteChecker(CommittedLog log, List<Operation> operations) {
    this.log = log;
    for (Operation operation : operations) {
      if (operation.request() instanceof WriteRequest request) {
        attemptsByRequestId
            .computeIfAbsent(request.getRequestId(), _ -> new ArrayList<>())
            .add(operation);
      } else if (operation.request() instanceof EdgeTtl ttl
          && ttl.getTtlMs() > 0
          && !operation.hasFailedWith(ErrorCode.CONDITION_FAILED)) {
        labelsWithTtl.add(ttl.getLabel());
      }
      for (MutationResult result : operation.getMutationResults()) {
        getReportedVersions(result.getShard())
            .merge(operation.endNs(), result.getVersion(), Math::max);
      }
    }
  }

  void checkWrites() {
    log.getElements().forEach(this::checkTimeline);
    attemptsByRequestId.values().forEach(this::checkRequest);
    log.getElements().forEach(this::checkCauses);
  }

  Operation getFirstAttempt(WriteRequest request) {
    return requireNonNull(attemptsByRequestId.get(request.getRequestId())).getFirst();
  }

  /**
   * Returns the last version of {@code element} that a write had reported before {@code timeNs}, or
   * 0.
   */
  long findLastAcknowledgedVersion(ElementId element, long timeNs) {
    return log.getTimeline(element).reversed().values().stream()
        .filter(change -> isAcknowledgedBefore(change, timeNs))
        .mapToLong(Change::getSequence)
        .findFirst()
        .orElse(0);
  }

  private boolean isAcknowledgedBefore(Change change, long timeNs) {
    Operation cause = findCause(change);
    return cause != null
        && requireNonNull(attemptsByRequestId.get(((WriteRequest) cause.request()).getRequestId()))
            .stream()
            .anyMatch(
                attempt -> attempt.endNs() < timeNs && attempt.result() instanceof WriteResponse);
  }

  /** Returns the first attempt of the write that made {@code change}, if that is known. */
  @Nullable Operation findCause(Change change) {
    return firstAttemptsByEffect.get(change);
  }

  private void checkTimeline(ElementId element) {
    Change previous = Change.getDefaultInstance();
    for (Change change : log.getTimeline(element).values()) {
      if (change.getCause() == Change.Cause.ERASURE
          ? change.hasBefore() || change.hasAfter() || !previous.hasAfter()
          : change.hasBefore() != previous.hasAfter()
              || !change.getBefore().equals(previous.getAfter())) {
        throw new PromiseViolation("P1", change, "does not start from", previous);
      }
      String writer = getProperty(change.getAfter(), Workload.WRITER_PROPERTY).getStringValue();
      if (element.kind() != ElementId.Kind.IN_HALF && !writer.isEmpty()) {
        Change earlier = putsByWriter.put(writer, change);
        if (earlier != null) {
          throw new PromiseViolation("P9", "one mutation made", earlier, "and", change);
        }
        if (getCount(change.getAfter()) != getCount(change.getBefore()) + 1) {
          throw new PromiseViolation("P9", "the increment is not 1 in", change);
        }
      }
      previous = change;
    }
  }

  private void checkRequest(List<Operation> attempts) {
    WriteRequest request = (WriteRequest) attempts.getFirst().request();
    boolean mayHaveApplied =
        attempts.stream()
            .anyMatch(
                attempt -> attempt.isAmbiguous() || attempt.result() instanceof WriteResponse);
    Map<Integer, Boolean> appliedByShard = new HashMap<>();
    for (int index = 0; index < request.getMutationsCount(); index++) {
      Mutation mutation = request.getMutations(index);
      ElementId element = ElementId.of(mutation);
      MutationResult result = findResult(attempts, index);
      if (mayHaveApplied && (mutation.hasDeleteEdges() || mutation.getDeleteVertex().getErase())) {
        addRangeDelete(attempts.getFirst(), mutation, result);
      }
      if (mutation.hasDeleteEdges()) {
        continue;
      }
      if (mutation.hasPutVertex() || mutation.hasPutEdge()) {
        Change change = putsByWriter.get(Workload.formatWriter(request.getRequestId(), index));
        boolean applied = change != null;
        if (applied && !mayHaveApplied) {
          throw new PromiseViolation("P5", "the refused write", attempts, "made", change);
        }
        checkPut(attempts, mutation, result, change);
        if (appliedByShard.computeIfAbsent(log.getShard(element), _ -> applied) != applied) {
          throw new PromiseViolation("atomicity", "a shard applied only a part of", attempts);
        }
      } else if (result != null
          && (result.getVersion() != 0 || result.getOutcome() == MutationResult.Outcome.DELETED)) {
        if (!MutationRules.isErasure(mutation)) {
          lastDeleteVersions.merge(element, result.getVersion(), Math::max);
        }
        Change change = log.getTimeline(element).get(result.getVersion());
        if (change == null
            || change.hasAfter()
            || firstAttemptsByEffect.put(change, attempts.getFirst()) != null) {
          throw new PromiseViolation("P1", "the log has", change, "for the delete in", attempts);
        }
        checkConditions(mutation, change);
        if (MutationRules.isErasure(mutation) && change.getCause() != Change.Cause.ERASURE) {
          throw new PromiseViolation("erasure", mutation, "made", change);
        }
      } else if (mayHaveApplied && result == null) {
        unreportedDeleteCounts.merge(element, 1, Integer::sum);
      }
    }
  }

  private void checkPut(
      List<Operation> attempts,
      Mutation mutation,
      @Nullable MutationResult result,
      @Nullable Change change) {
    if (result != null
        && (change == null
            || change.getSequence() != result.getVersion()
            || change.hasBefore() != (result.getOutcome() == MutationResult.Outcome.UPDATED))) {
      throw new PromiseViolation("P1", "the log has", change, "for the acknowledged", attempts);
    }
    if (change == null) {
      return;
    }
    firstAttemptsByEffect.put(change, attempts.getFirst());
    ElementId element = ElementId.of(mutation);
    List<Property> after = change.getAfter().getPropertiesList();
    if (!element.equals(ElementId.of(change))
        || !after.containsAll(mutation.getPutVertex().getPropertiesList())
        || !after.containsAll(mutation.getPutEdge().getPropertiesList())
        || change.getEdge().getTimestampMs() != mutation.getPutEdge().getTimestampMs()) {
      throw new PromiseViolation("P1", change, "differs from", mutation);
    }
    checkConditions(mutation, change);
  }

  private void checkConditions(Mutation mutation, Change change) {
    Change previous = log.getState(ElementId.of(mutation), change.getSequence() - 1);
    if (!MutationRules.satisfiesConditions(mutation, previous)) {
      throw new PromiseViolation("condition", mutation, "was applied after", previous);
    }
  }

  private NavigableMap<Long, Long> getReportedVersions(int shard) {
    return reportedVersionsByShard.computeIfAbsent(
        shard, _ -> new TreeMap<>(Map.of(Long.MIN_VALUE, 0L)));
  }

  private void addRangeDelete(
      Operation firstAttempt, Mutation mutation, @Nullable MutationResult result) {
    NavigableMap<Long, Long> versions = getReportedVersions(log.getShard(ElementId.of(mutation)));
    rangeDeletes.add(
        new RangeDelete(
            mutation,
            requireNonNull(versions.lowerEntry(firstAttempt.startNs())).getValue(),
            result == null ? Long.MAX_VALUE : result.getVersion()));
  }

  /** Returns whether a range delete at either end may have made {@code change} of an out half. */
  private boolean isCoveredByRangeDelete(ElementId outHalf, Change change) {
    int changeCount = log.getTimeline(outHalf).headMap(change.getSequence()).size();
    Change mirror =
        Iterables.get(log.getTimeline(outHalf.getOtherHalf()).values(), changeCount, change);
    return rangeDeletes.stream()
        .filter(
            delete ->
                MutationRules.isErasure(delete.mutation())
                    == (change.getCause() == Change.Cause.ERASURE))
        .anyMatch(
            delete ->
                Stream.of(change, mirror)
                    .anyMatch(
                        half ->
                            delete.afterSequence() < half.getSequence()
                                && half.getSequence() <= delete.lastSequence()
                                && coversHalf(delete, half)));
  }

  /** An erasure also covers an in half that an update moved out of its window while it ran. */
  private boolean coversHalf(RangeDelete delete, Change half) {
    ElementId element = ElementId.of(half);
    boolean followsUpdates =
        element.kind() == ElementId.Kind.IN_HALF && MutationRules.isErasure(delete.mutation());
    for (Change state :
        log.getTimeline(element).headMap(half.getSequence(), false).reversed().values()) {
      if (state.hasAfter() && MutationRules.selectsHalf(delete.mutation(), element, state)) {
        return true;
      }
      if (!followsUpdates || !state.hasAfter() || state.getSequence() <= delete.afterSequence()) {
        break;
      }
    }
    return false;
  }

  /** Returns the successful result of a mutation, on which all attempts must agree. */
  private static @Nullable MutationResult findResult(List<Operation> attempts, int index) {
    List<MutationResult> results =
        attempts.stream()
            .map(Operation::getMutationResults)
            .filter(reported -> !reported.isEmpty())
            .map(reported -> reported.get(index))
            .filter(result -> result.getOutcome() != MutationResult.Outcome.FAILED)
            .distinct()
            .toList();
    if (results.size() > 1) {
      throw new PromiseViolation("P9", "the results of one request differ:", attempts);
    }
    return results.isEmpty() ? null : results.getFirst();
  }

  private void checkCauses(ElementId element) {
    if (element.kind() == ElementId.Kind.IN_HALF) {
      return;
    }
    int remainingDeleteCount = unreportedDeleteCounts.getOrDefault(element, 0);
    for (Change change : log.getTimeline(element).values()) {
      boolean hasCause;
      if (firstAttemptsByEffect.containsKey(change)) {
        hasCause = true;
      } else if (change.hasAfter()) {
        // An edge created its missing endpoint.
        hasCause =
            change.hasVertex()
                && !change.hasBefore()
                && change.getAfter().getPropertiesCount() == 0;
      } else if (change.getCause() == Change.Cause.CASCADE) {
        hasCause =
            precedesDeleteOfOwner(element, change)
                || precedesDeleteOfOwner(element.getOtherHalf(), change);
      } else if (change.getCause() == Change.Cause.EXPIRY) {
        hasCause =
            labelsWithTtl.contains(element.label())
                && change.getEdge().getTimestampMs() < Workload.OLD_TIMESTAMP_LIMIT_MS;
      } else {
        hasCause =
            (change.hasEdge() && isCoveredByRangeDelete(element, change))
                || remainingDeleteCount-- > 0;
      }
      if (!hasCause) {
        throw new PromiseViolation("P9", "no write accounts for", change);
      }
    }
  }

  /**
   * Returns whether a delete of the owner of {@code half} may follow that half's part of {@code
   * cascade}.
   */
  private boolean precedesDeleteOfOwner(ElementId half, Change cascade) {
    ElementId owner = ElementId.ofVertex(half.owner());
    return unreportedDeleteCounts.containsKey(owner)
        || log
            .getTimeline(half)
            .headMap(lastDeleteVersions.getOrDefault(owner, 0L))
            .values()
            .stream()
            .anyMatch(change -> change.getEdge().equals(cascade.getEdge()));
  }

  static long getVersion(@Nullable Change state) {
    return state == null ? 0 : state.getSequence();
  }

  private static long getCount(PropertyMap properties) {
    return getProperty(properties, Workload.COUNT_PROPERTY).getIntegerValue();
  }

  static Property getProperty(PropertyMap properties, String name) {
    for (Property property : properties.getPropertiesList()) {
      if (property.getName().equals(name)) {
        return property;
      }
    }
    return Property.getDefaultInstance();
  }
}

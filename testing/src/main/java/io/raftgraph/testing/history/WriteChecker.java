package io.raftgraph.testing.history;

import static java.util.Objects.requireNonNull;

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
import java.util.Set;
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

  /** Returns the first attempt of the write that made {@code change}, if that is known. */
  @Nullable Operation findCause(Change change) {
    return firstAttemptsByEffect.get(change);
  }

  private void checkTimeline(ElementId element) {
    Change previous = Change.getDefaultInstance();
    for (Change change : log.getTimeline(element).values()) {
      if (change.hasBefore() != previous.hasAfter()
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
        lastDeleteVersions.merge(element, result.getVersion(), Math::max);
        Change change = log.getTimeline(element).get(result.getVersion());
        if (change == null
            || change.hasAfter()
            || firstAttemptsByEffect.put(change, attempts.getFirst()) != null) {
          throw new PromiseViolation("P1", "the log has", change, "for the delete in", attempts);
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
    Change previous = log.getState(element, change.getSequence() - 1);
    if (mutation.getPutVertex().hasExpectedVersion()
        && mutation.getPutVertex().getExpectedVersion() != getVersion(previous)) {
      throw new PromiseViolation("condition", mutation, "was applied after", previous);
    }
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
        hasCause = remainingDeleteCount-- > 0;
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

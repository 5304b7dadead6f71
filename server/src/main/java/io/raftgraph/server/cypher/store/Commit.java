package io.raftgraph.server.cypher.store;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Mutation;
import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.engine.upgrade.UnsaltedMerges;
import io.raftgraph.graph.mutation.CypherConditions;
import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.mutation.MutationValidator;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Sends one transaction's mutations, as one atomic request if they are decided in one shard.
 *
 * <p>Otherwise each shard gets its own request, in up to three phases: edge deletes, vertex
 * mutations, edge puts. An edge's in half changes its target's shard, so within one phase it could
 * create a vertex before that vertex's own put, or still exist when that vertex is deleted.
 *
 * <p>Drivers run a transaction again after a transient error, so one is raised only if no attempt
 * can have been applied.
 */
final class Commit {
  /** A commit has at least this time, because giving up leaves its outcome unknown. */
  private static final long MIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private static final long MAX_ATTEMPT_MS = 5000;
  private static final int MAX_LISTED_CHANGES = 20;

  private enum State {
    NOT_APPLIED("Not applied"),
    UNKNOWN("Possibly applied"),
    APPLIED("Applied");

    private final String description;

    State(String description) {
      this.description = description;
    }
  }

  /** The mutations of one phase and shard. */
  private static final class Part {
    final List<Mutation> mutations = new ArrayList<>();
    final WriteRequest.Builder request = WriteRequest.newBuilder();

    /** The index of each of {@link #mutations} in the transaction. */
    final IntArrayList indexes = new IntArrayList();

    int shard;
    State state = State.NOT_APPLIED;

    /** The error of the last attempt. */
    @Nullable ErrorDetail error;

    boolean isRefused() {
      return error != null && Errors.isFinalRejection(error.getCode());
    }

    boolean hasLostLock() {
      return error != null && Rejection.LOCK_NOT_HELD.isCauseOf(error);
    }
  }

  private final NativeApi api;
  private final RandomGenerator random;
  private final Bookmarks bookmarks;
  private final RetryPolicy retries;
  private final Budget budget;
  private final List<Part> parts = new ArrayList<>();
  private final boolean hasUnsaltedKeys;
  private MergeSearches searches = new MergeSearches(0, List.of());
  private long[] versions = new long[0];
  private long deadlineNs;
  private boolean hasStalled;

  Commit(
      NativeApi api,
      RandomGenerator random,
      Bookmarks bookmarks,
      RetryPolicy retries,
      Budget budget,
      boolean hasUnsaltedKeys) {
    this.hasUnsaltedKeys = hasUnsaltedKeys;
    this.api = api;
    this.random = random;
    this.bookmarks = bookmarks;
    this.retries = retries;
    this.budget = budget;
  }

  /** Returns the version in the result of each mutation. */
  long[] applyMutations(List<Mutation> mutations) {
    versions = new long[mutations.size()];
    for (ErrorDetail error = tryCommit(mutations); error != null; error = tryCommit(mutations)) {
      if (!hasNoEffect()) {
        throw createFailure(error, deleteOvertakenPaths(mutations));
      }
      retries.awaitRetry(error, budget);
    }
    return versions;
  }

  /** Sends {@code mutations} under new request ids, and returns the first error. */
  private @Nullable ErrorDetail tryCommit(List<Mutation> mutations) {
    // Without first_attempt_time_ms, a late retry could be applied again.
    long firstAttemptTimeMs = api.getClusterTimeMs();
    if (firstAttemptTimeMs == 0) {
      throw Transaction.createClockError();
    }
    deadlineNs =
        api.getMonotonicTimeNs() + Math.max(budget.getRemainingTime().toNanos(), MIN_TIMEOUT_NS);
    parts.clear();
    long holder = random.nextLong();
    searches = new MergeSearches(holder, mutations);
    LockRequests locks = new LockRequests(api, holder, searches, mutations);
    Collection<Map<Integer, Part>> phases = splitMutations(mutations, locks, firstAttemptTimeMs);
    if (parts.size() > 1) {
      validateParts();
    }
    ErrorDetail refusal = locks.acquireLocks();
    if (refusal != null) {
      return refusal;
    }
    for (Map<Integer, Part> phase : phases) {
      sendPhase(phase.values());
      while (needsLocksAgain()) {
        LockRequests renewal = renewLocks(locks);
        if (renewal == null) {
          break;
        }
        locks = renewal;
        resendParts(renewal);
      }
      for (Part part : phase.values()) {
        if (part.error != null) {
          // A part with an unknown outcome may still need its locks.
          if (parts.stream().noneMatch(sent -> sent.state == State.UNKNOWN)) {
            locks.releaseLocks();
          }
          return part.error;
        }
      }
    }
    return null;
  }

  /** Returns whether only lost locks have failed a commit that its client cannot run again. */
  private boolean needsLocksAgain() {
    return (!hasNoEffect() || retries.hasCommitted())
        && parts.stream().anyMatch(Part::hasLostLock)
        && parts.stream().allMatch(part -> part.error == null || part.hasLostLock());
  }

  /**
   * Replaces {@code lost}, and waits for other holders until the deadline. Returns null if that
   * fails, above all because another commit has created one of the patterns.
   */
  private @Nullable LockRequests renewLocks(LockRequests lost) {
    Set<EdgeId> remainingEdges = new HashSet<>();
    for (Part part : parts) {
      for (Mutation mutation : part.mutations) {
        if (part.hasLostLock() && mutation instanceof Mutation.PutEdge put) {
          remainingEdges.add(put.id());
        }
      }
    }
    lost.releaseLocks();
    while (!api.isExiting()
        && !(hasStalled && budget.isCancelled())
        && api.getMonotonicTimeNs() - deadlineNs < 0) {
      LockRequests renewal = lost.createRenewal(random.nextLong(), remainingEdges);
      ErrorDetail error = renewal == null ? null : renewal.acquireLocks();
      if (error == null) {
        return renewal;
      }
      if (!Errors.isTransient(error.getCode()) && !Rejection.LOCK_NOT_HELD.isCauseOf(error)) {
        return null;
      }
      api.sleep(RetryPolicy.RETRY_DELAY_NS);
    }
    return null;
  }

  /** Sends the parts that had lost a lock under new request ids, as their refusals are logged. */
  private void resendParts(LockRequests locks) {
    List<Part> refused = parts.stream().filter(Part::hasLostLock).toList();
    for (Part part : refused) {
      part.request.setRequestId(createRequestId()).clearMutations();
      part.mutations.forEach(
          mutation -> part.request.addMutations(createMessage(mutation, part.shard, locks)));
    }
    sendPhase(refused);
  }

  private String createRequestId() {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  /** Returns each phase's parts by shard. */
  private Collection<Map<Integer, Part>> splitMutations(
      List<Mutation> mutations, LockRequests locks, long firstAttemptTimeMs) {
    int[] shards =
        mutations.stream()
            .map(mutation -> Messages.toMessage(mutation.getDecidingVertex()))
            .mapToInt(vertex -> ShardRouting.getShard(vertex, api.getShardCount()))
            .toArray();
    boolean isAtomic = Arrays.stream(shards).allMatch(shard -> shard == shards[0]);
    Map<Integer, Map<Integer, Part>> phases = new TreeMap<>();
    for (int i = 0; i < shards.length; i++) {
      Mutation mutation = mutations.get(i);
      if (mutation instanceof Mutation.LockPattern || mutation instanceof Mutation.CheckSearch) {
        continue;
      }
      Part part =
          phases
              .computeIfAbsent(isAtomic ? 0 : getPhase(mutation), _ -> new TreeMap<>())
              .computeIfAbsent(shards[i], shard -> addPart(shard, firstAttemptTimeMs));
      part.mutations.add(mutation);
      part.indexes.addInt(i);
      part.request.addMutations(createMessage(mutation, part.shard, locks));
    }
    return phases.values();
  }

  private io.raftgraph.protocol.v1.Mutation createMessage(
      Mutation mutation, int shard, LockRequests locks) {
    return switch (mutation) {
      case Mutation.PutVertex put ->
          MutationMessages.toMessage(put, searches.addSearch(put, shard, null));
      case Mutation.PutEdge put ->
          MutationMessages.toMessage(
              put, searches.addSearch(put, shard, locks.findRelease(put.id())));
      case Mutation.DeleteVertex delete
          when api.getFeatureLevel() < CypherConditions.FEATURE_LEVEL -> {
        var message = MutationMessages.toMessage(delete, null).toBuilder();
        message.getDeleteVertexBuilder().clearIfEdgesUnchanged();
        yield message.build();
      }
      default -> MutationMessages.toMessage(mutation, null);
    };
  }

  private static int getPhase(Mutation mutation) {
    return switch (mutation) {
      case Mutation.DeleteEdge _ -> 0;
      case Mutation.PutVertex _, Mutation.DeleteVertex _, Mutation.CheckVertex _ -> 1;
      case Mutation.PutEdge _,
          Mutation.CheckEdge _,
          Mutation.LockPattern _,
          Mutation.CheckSearch _ ->
          2;
    };
  }

  private Part addPart(int shard, long firstAttemptTimeMs) {
    Part part = new Part();
    part.shard = shard;
    if (hasUnsaltedKeys) {
      part.request
          .setWriterId(UnsaltedMerges.WRITER_ID)
          .setWriterEpoch(UnsaltedMerges.WRITER_EPOCH);
    }
    part.request
        .setRequestId(createRequestId())
        .setRequestIdIsUnique(true)
        .setFirstAttemptTimeMs(firstAttemptTimeMs)
        // This only permits several deciding vertices; one shard's mutations are always atomic.
        .setAllowPartial(true);
    parts.add(part);
    return part;
  }

  /** Refuses an invalid mutation or an oversized part before any part is sent. */
  private void validateParts() {
    MutationValidator validator = new MutationValidator();
    try {
      for (Part part : parts) {
        for (int i = 0; i < part.mutations.size(); i++) {
          validator.validate(Slice.of(part.request.getMutations(i).toByteArray()), i);
        }
        FieldChecks.checkSize(
            "the request", part.request.build().getSerializedSize(), NativeApi.MAX_WRITE_BYTES);
      }
    } catch (RaftGraphException e) {
      throw NativeErrors.convertError(e.getDetail());
    }
  }

  /**
   * Retries until the deadline, unless the whole transaction can still fail without an effect. A
   * client that has left during a stall may have repeated the transaction and then undone it.
   */
  private void sendPhase(Collection<Part> phase) {
    List<Part> pending = List.copyOf(phase);
    while (true) {
      long remainingMs = TimeUnit.NANOSECONDS.toMillis(deadlineNs - api.getMonotonicTimeNs());
      int timeoutMs = (int) Math.clamp(remainingMs, MAX_ATTEMPT_MS / 5, MAX_ATTEMPT_MS);
      List<WriteRequest> requests =
          pending.stream().map(part -> part.request.setTimeoutMs(timeoutMs).build()).toList();
      List<NativeApi.Reply> replies =
          hasNoEffect() ? api.beginCommit(requests) : api.writeAll(requests);
      for (int i = 0; i < pending.size(); i++) {
        recordReply(pending.get(i), replies.get(i));
      }
      pending = pending.stream().filter(part -> part.error != null && !part.isRefused()).toList();
      if (pending.isEmpty()
          || hasNoEffect()
          || api.isExiting()
          || api.getMonotonicTimeNs() - deadlineNs >= 0) {
        return;
      }
      api.sleep(RetryPolicy.RETRY_DELAY_NS);
      if (hasStalled && budget.isCancelled()) {
        return;
      }
    }
  }

  private void recordReply(Part part, NativeApi.Reply reply) {
    ErrorDetail error = reply.error();
    part.error = error;
    hasStalled |= Errors.STALL_REFUSAL.equals(error);
    if (error == null) {
      part.state = State.APPLIED;
      WriteResponse response = Messages.parseResponse(reply.response(), WriteResponse.parser());
      bookmarks.add(response.getBookmark());
      for (int i = 0; i < part.indexes.size(); i++) {
        versions[part.indexes.getInt(i)] = response.getResults(i).getVersion();
      }
    } else if (part.isRefused()) {
      part.state = State.NOT_APPLIED;
    } else if (error.getCode() == ErrorCode.OUTCOME_UNKNOWN
        || error.getCode() == ErrorCode.PARTIALLY_APPLIED) {
      part.state = State.UNKNOWN;
    }
  }

  private boolean hasNoEffect() {
    return parts.stream().allMatch(part -> part.state == State.NOT_APPLIED);
  }

  /** See {@link OvertakenPaths#deletePaths}. A part with an unknown outcome may complete a path. */
  private Set<Object> deleteOvertakenPaths(List<Mutation> mutations) {
    if (parts.stream().anyMatch(part -> part.state == State.UNKNOWN)) {
      return Set.of();
    }
    Map<Object, Long> writtenVersions = new HashMap<>();
    for (Part part : parts) {
      for (int i = 0; part.state == State.APPLIED && i < part.mutations.size(); i++) {
        long version = versions[part.indexes.getInt(i)];
        if (part.mutations.get(i) instanceof Mutation.PutVertex put) {
          writtenVersions.put(put.id(), version);
        } else if (part.mutations.get(i) instanceof Mutation.PutEdge put) {
          writtenVersions.put(put.id(), version);
        }
      }
    }
    return new OvertakenPaths(api, writtenVersions).deletePaths(mutations);
  }

  private CypherException createFailure(ErrorDetail error, Set<Object> deletedElements) {
    String cause =
        Errors.isFinalRejection(error.getCode())
            ? NativeErrors.convertError(error).getMessage()
            : error.getCode() + ": " + error.getMessage();
    if (parts.size() == 1) {
      return new CypherException(
          ErrorKind.OUTCOME_UNKNOWN,
          "The transaction may or may not have been applied; read its result before you run it again. "
              + cause);
    }
    StringBuilder message = new StringBuilder("The transaction may be applied only in part. ");
    message.append(cause).append('.');
    for (State state : List.of(State.APPLIED, State.UNKNOWN, State.NOT_APPLIED)) {
      Map<String, Long> countsByChange =
          parts.stream()
              .filter(part -> part.state == state)
              .flatMap(part -> part.mutations.stream())
              .filter(Mutation::isChange)
              .collect(
                  Collectors.groupingBy(
                      Commit::describeMutation, LinkedHashMap::new, Collectors.counting()));
      if (!countsByChange.isEmpty()) {
        message.append(' ').append(state.description).append(": ");
        message.append(
            countsByChange.entrySet().stream()
                .limit(MAX_LISTED_CHANGES)
                .map(entry -> entry.getValue() + " " + entry.getKey())
                .collect(Collectors.joining(", ")));
        message.append(countsByChange.size() > MAX_LISTED_CHANGES ? ", and more." : ".");
      }
    }
    if (!deletedElements.isEmpty()) {
      message.append(
          " Another MERGE has created the same path, so the commit has sent deletes for %d of its applied writes."
              .formatted(deletedElements.size()));
    }
    return new CypherException(ErrorKind.PARTIALLY_APPLIED, message.toString());
  }

  /** Names no key, because applications log the message. */
  private static String describeMutation(Mutation mutation) {
    return switch (mutation) {
      case Mutation.PutVertex put -> "writes of (:%s)".formatted(put.id().label());
      case Mutation.DeleteVertex delete -> "deletes of (:%s)".formatted(delete.id().label());
      case Mutation.PutEdge put -> "writes of [:%s]".formatted(put.id().label());
      case Mutation.DeleteEdge delete -> "deletes of [:%s]".formatted(delete.id().label());
      default -> throw new IllegalArgumentException("a condition changes nothing");
    };
  }
}

package io.raftgraph.engine.write;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.clock.HeldBackTimes;
import io.raftgraph.engine.lifecycle.DeletionQueries;
import io.raftgraph.engine.lifecycle.Deletions;
import io.raftgraph.engine.mirror.EarlyAcknowledgements;
import io.raftgraph.engine.mirror.EarlySources;
import io.raftgraph.engine.mirror.InboundFlush;
import io.raftgraph.engine.mirror.MirrorSender;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.outcome.RequestOutcome;
import io.raftgraph.graph.state.LookupProbe;
import io.raftgraph.graph.state.MutationSummary;
import io.raftgraph.graph.state.RemoteDeletions;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.MissingPages;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.storage.file.CorruptFileException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Deduplicates and evaluates the parts of requests that reach the leaders of one loop. */
final class ShardWriteHandler {
  /** Ends before the coordinator resends the call, which would make a refusal ambiguous. */
  private static final long REFUSABLE_FLUSH_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(750);

  private static final long EXPIRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** Logged time that is further ahead of cluster time results from a clock error, and is reset. */
  private static final long MAX_SKEW_MS = 2 * ClusterClock.TOLERANCE_MS;

  private record RequestCharge(ChangeBudget.Account account, BitSet targetShards)
      implements IntConsumer {
    @Override
    public void accept(int stagedBytes) {
      account.chargeRequest(targetShards, stagedBytes);
    }
  }

  private final EngineLoop loop;
  private final ClusterClock clock;
  private final Mirrors mirrors;
  private final DeduplicationWindow window;
  private final WriteAdmission admission;
  private final Counter duplicateCounter;
  private final Deletions deletions;
  private final DeletionQueries deletionQueries;
  private final LeaderScope<ChangeBudget.Account> accounts;
  private final MutationView mutation = new MutationView();
  private final WireReader mutations = new WireReader();

  ShardWriteHandler(
      EngineLoop loop,
      ClusterClock clock,
      DeduplicationWindow window,
      Replicas replicas,
      WriteAdmission admission,
      Mirrors mirrors,
      Deletions deletions,
      ChangeBudget budget) {
    accounts =
        new LeaderScope<>(
            replicas,
            leader -> budget.new Account(leader, mirrors.getSender(leader)),
            ChangeBudget.Account::close);
    this.deletions = deletions;
    deletionQueries = new DeletionQueries(loop, replicas);
    this.loop = loop;
    this.clock = clock;
    this.window = window;
    this.mirrors = mirrors;
    this.admission = admission;
    duplicateCounter = loop.getMeterRegistry().counter("raftgraph.write.duplicates");
    loop.scheduleRepeating(EXPIRY_INTERVAL_NS, () -> updateTimes(replicas));
  }

  private void updateTimes(Replicas replicas) {
    window.sampleClock();
    for (Replica replica : replicas.getAll()) {
      if (replica.isWritable() && clock.isConfirmed()) {
        resetFutureTime(replica);
        HeldBackTimes.updatePeriods(replica.getEvaluator(), clock);
      }
      window.expireOutcomes(replica);
    }
  }

  private void resetFutureTime(Replica leader) {
    if (clock.isConfirmed()) {
      leader.getEvaluator().resetFutureTime(MAX_SKEW_MS);
    }
  }

  static void probeCall(ShardState state, WireReader request, MissingPages pages) {
    var _ = ShardWriteHeader.decode(request);
    LookupProbe.probeMutations(state, request, pages);
  }

  void handleCall(Replica leader, Caller caller, WireReader request) {
    handlePart(leader, caller, request, null, RemoteDeletions.UNREAD);
  }

  /**
   * A deletion must see the in halves of all writes that other shards saved before it began. A
   * shard that does not answer may hold an edge that this one has never heard of. Unless that shard
   * makes {@link EarlyAcknowledgements}, the write is then unacknowledged, which lets a plain
   * delete count it as a later one, but not an erasure.
   */
  private void handleAfterFlush(
      Replica leader, Caller caller, WireReader request, long deadlineNs, boolean mayBeRefused) {
    long timeoutNs = mayBeRefused ? REFUSABLE_FLUSH_TIMEOUT_NS : InboundFlush.TIMEOUT_NS;
    mirrors
        .getInboundFlush(leader)
        .awaitMirrors(
            Math.min(timeoutNs, (deadlineNs - loop.getNowNs()) / 2),
            deadlineNs,
            unflushedShards ->
                resumePart(
                    leader, caller, request, deadlineNs, unflushedShards, RemoteDeletions.UNREAD));
  }

  /** A put that changes nothing depends on the deletions that run in its edge's target shard. */
  private void handleAfterQuery(
      Replica leader,
      Caller caller,
      byte[] request,
      long deadlineNs,
      @Nullable BitSet unflushedShards) {
    WireReader input = new WireReader(request);
    boolean awaitsInHalves = ShardWriteHeader.decode(input).awaitsInHalves();
    deletionQueries.readDeletions(
        leader.getState(),
        input,
        awaitsInHalves ? null : deadlineNs,
        remoteDeletions ->
            resumePart(
                leader,
                caller,
                new WireReader(request),
                deadlineNs,
                unflushedShards,
                remoteDeletions));
  }

  private void resumePart(
      Replica leader,
      Caller caller,
      WireReader request,
      long deadlineNs,
      @Nullable BitSet unflushedShards,
      RemoteDeletions remoteDeletions) {
    LeaderCalls.dispatchCall(
        (_, _, copy) -> {
          if (loop.getNowNs() - deadlineNs > 0) {
            caller.redirect();
          } else {
            handlePart(leader, caller, copy, unflushedShards, remoteDeletions);
          }
        },
        leader,
        caller,
        request);
  }

  /** {@code unflushedShards} is null unless this follows {@link #handleAfterFlush}. */
  private void handlePart(
      Replica leader,
      Caller caller,
      WireReader request,
      @Nullable BitSet unflushedShards,
      RemoteDeletions remoteDeletions) {
    int requestOffset = request.position();
    if (!clock.isSynchronized()) {
      caller.redirect();
      return;
    }
    ShardWriteHeader header = ShardWriteHeader.decode(request);
    RequestIdentity identity = header.identity();
    AttemptTime attemptTime = header.attemptTime();
    long deadlineNs = loop.getNowNs() + TimeUnit.MILLISECONDS.toNanos(header.remainingMs());
    mutations.wrap(request.array(), request.position(), request.remaining());
    MutationSummary summary = MutationSummary.read(mutations, mutation, leader.getState());
    MirrorSender sender = mirrors.getSender(leader);

    RequestOutcome outcome = leader.getEvaluator().findOutcome(identity.key());
    if (leader.getEvaluator().precedesRebuild(outcome, attemptTime.timeMs())) {
      throw new RaftGraphException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the request began before admin force-leader rebuilt shard %d, which may have kept any part of it; read the data"
              .formatted(leader.getShard()));
    }
    if (outcome != null && outcome.identity().bodyHash() == identity.bodyHash()) {
      duplicateCounter.increment();
      // A fenced writer may still learn its outcome.
      var _ = WriterFences.acceptEpoch(leader, header.writerId(), header.writerEpoch());
    } else if (outcome != null || header.isIdReused() || hasRefusal(leader, identity)) {
      refuseReusedId(leader, caller, identity, attemptTime);
      return;
    } else {
      resetFutureTime(leader);
      window.checkAttemptTime(leader.getState(), attemptTime);
      window.checkAgeAfterRebuild(leader.getState(), attemptTime);
      admission.checkCapacity(leader, sender, summary);
      if (summary.deletesInEdges() && unflushedShards == null) {
        byte[] copy = Arrays.copyOfRange(request.array(), requestOffset, mutations.position());
        boolean mayBeRefused =
            summary.erasesInEdges() || !EarlySources.readShards(leader.getEvaluator()).isEmpty();
        handleAfterFlush(leader, caller, new WireReader(copy), deadlineNs, mayBeRefused);
        return;
      }
      ErrorDetail flushError =
          unflushedShards == null ? null : findFlushError(leader, summary, unflushedShards);
      if (flushError != null) {
        requestRetry(caller, flushError);
        return;
      }
      if (!WriterFences.acceptEpoch(leader, header.writerId(), header.writerEpoch())) {
        refuseFencedWriter(leader, caller);
        return;
      }

      window.retainNextOutcome(leader.getEvaluator(), attemptTime);

      try {
        outcome = evaluateRequest(leader, header, summary, request, remoteDeletions);
      } catch (RemoteDeletions.UnreadException _) {
        byte[] copy = Arrays.copyOfRange(request.array(), requestOffset, mutations.position());
        handleAfterQuery(leader, caller, copy, deadlineNs, unflushedShards);
        return;
      }
    }
    if (outcome == null) {
      requestRetry(
          caller, Rejection.DELETION_IN_PROGRESS.createError("shard " + leader.getShard()));
      return;
    }
    if (!header.awaitsInHalves()) {
      mirrors.getEarlyAcknowledgements(leader).removeNotifiedShards(summary.targetShards());
    }
    leader.awaitCommit(
        new PendingReply(
            leader, sender, caller, identity, outcome, summary, deadlineNs, deletions));
  }

  /** Returns why a deletion must not start without the mirrors of {@code unflushedShards}. */
  private static @Nullable ErrorDetail findFlushError(
      Replica leader, MutationSummary summary, BitSet unflushedShards) {
    BitSet missingShards = (BitSet) unflushedShards.clone();
    String message = "an erasure of in edges needs every shard";
    if (!summary.erasesInEdges()) {
      missingShards.and(EarlySources.readShards(leader.getEvaluator()));
      message =
          "a delete of in edges needs every shard with recent writes that have wait_for SOURCE";
    }
    return missingShards.isEmpty()
        ? null
        : Errors.createDetail(
            ErrorCode.UNAVAILABLE,
            "%s, and shards %s did not answer; retry later".formatted(message, missingShards));
  }

  private static void requestRetry(Caller caller, ErrorDetail timeoutError) {
    new ShardWriteReply.Retry(timeoutError).encode(caller.reply());
  }

  /** Commits the refusal first, so that it also holds for an attempt whose claim was skipped. */
  private void refuseReusedId(
      Replica leader, Caller caller, RequestIdentity identity, AttemptTime attemptTime) {
    if (!hasRefusal(leader, identity)) {
      window.checkAttemptTime(leader.getState(), attemptTime);
      admission.checkOutcomeCapacity(leader);
      window.retainNextOutcome(leader.getEvaluator(), attemptTime);
      leader
          .getEvaluator()
          .claimKey(
              new RequestIdentity(
                  getRefusalKey(identity), identity.bodyHash(), identity.submissionId()));
    }
    LeaderCalls.awaitCommit(
        leader,
        caller,
        () ->
            caller.fail(
                ErrorCode.REQUEST_ID_REUSED,
                "request_id was already used with other mutations; use a new id for each request"));
  }

  private static boolean hasRefusal(Replica leader, RequestIdentity identity) {
    return leader.getEvaluator().findOutcome(getRefusalKey(identity)) != null;
  }

  /** Depends on the body, because the request that owns the id may still reach this shard. */
  private static RequestKey getRefusalKey(RequestIdentity identity) {
    return new RequestKey(~identity.key().high(), identity.key().low() + identity.bodyHash());
  }

  /** The commit proves that no later leader has applied another attempt. */
  private static void refuseFencedWriter(Replica leader, Caller caller) {
    leader.getEvaluator().openEntry();
    LeaderCalls.awaitCommit(
        leader,
        caller,
        () ->
            caller.fail(
                ErrorCode.FENCED, "a request with this writer_id had a higher writer_epoch"));
  }

  private @Nullable RequestOutcome evaluateRequest(
      Replica leader,
      ShardWriteHeader header,
      MutationSummary summary,
      WireReader request,
      RemoteDeletions remoteDeletions) {
    ChangeBudget.Account account = accounts.get(leader);
    try {
      return leader
          .getEvaluator()
          .evaluate(
              header.identity(),
              header.origin(),
              request,
              remoteDeletions,
              new RequestCharge(account, summary.targetShards()));
    } catch (CorruptFileException | RaftGraphException | RemoteDeletions.UnreadException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new RaftGraphException(new TaskGuard(leader, "a write").recordFailure(e));
    } finally {
      account.updateCharge();
    }
  }
}

package io.raftgraph.graph.state;

import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.graph.log.Origins;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.mutation.Rejection.RejectedException;
import io.raftgraph.graph.mutation.ResultWriter;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.outcome.RequestOutcome;
import io.raftgraph.graph.schema.Attribution;
import io.raftgraph.graph.schema.SchemaEnforcer;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's write interface to a shard, for one term. It evaluates against the applied state plus
 * its own pending entries, and appends the effects to the open entry. What it returns may be told
 * to a client only after everything evaluated so far is applied.
 */
public final class Evaluator {
  /** One mutation causes at most four changes, so entries of single writes are never compressed. */
  private static final int MIN_BULK_CHANGES_PER_CALL = 5;

  /** A request is charged after its first mutation, and whenever it has grown by this much. */
  private static final int CHARGE_STEP_BYTES = 16 << 10;

  private static final int MIN_BULK_ENTRY_BYTES = 2 << 10;

  /** With fewer changes, an entry's dictionary costs more time than it saves. */
  private static final int MIN_PACKED_CHANGE_COUNT = 6;

  private final ShardState state;
  private final LongSupplier clusterTimeMs;
  private final Runnable onEntryOpened;
  private final EntryWriter entry = new EntryWriter();
  private final ResultWriter results = new ResultWriter();
  private final SchemaEnforcer schema = new SchemaEnforcer();
  private final LinkedHashMap<RequestKey, RequestOutcome> pendingOutcomes = new LinkedHashMap<>();
  private final Map<String, SystemValueUpdate> pendingSystemValues = new HashMap<>();
  private final long versionOffset;
  private final RebuildTimes rebuildTimes;
  private final PendingChanges changes;
  private final PendingGraph graph;
  private final DeletionEvaluator deletions;
  private final RunningDeletions runningDeletions;
  private final MergeLocks mergeLocks;
  private final MirrorEvaluator mirrors;
  private MutationEvaluator mutations;
  private MutationView mutation = new MutationView();

  /** The length of the largest array that a call for the open entry has passed. */
  private int maxInputBytes;

  private long loggedTimeMs;

  /** The latest time that {@link #advanceOutcomeTime} has logged. */
  private long outcomeTimeMs;

  /** The expiry watermark, including pending entries. */
  private long expiredThroughMs;

  private long lastSystemValueVersion;
  private long proposedBytes;

  /** The requests and batches that the open entry holds. */
  private int callCount;

  Evaluator(ShardState state, int epoch, LongSupplier clusterTimeMs, Runnable onEntryOpened) {
    this.state = state;
    this.clusterTimeMs = clusterTimeMs;
    this.onEntryOpened = onEntryOpened;
    loggedTimeMs = state.getLoggedTimeMs();
    mergeLocks = new MergeLocks(loggedTimeMs);
    expiredThroughMs = state.getOutcomesExpiredThroughMs();
    lastSystemValueVersion = state.getLastSystemValueVersion();
    changes = new PendingChanges(entry, state.getNextSequence(), state.getMaxRetainedBytes() / 8);
    versionOffset = Versions.getOffset(epoch);
    rebuildTimes = RebuildTimes.read(state);
    graph = new PendingGraph(state.getGraph(), entry, changes, versionOffset);
    runningDeletions = new RunningDeletions(state, this, graph);
    mirrors = new MirrorEvaluator(state, this, entry, graph, runningDeletions);
    deletions = new DeletionEvaluator(state, this, graph, runningDeletions);
    mutations = createMutationEvaluator();
    SystemValue storedSchema = state.getSystemValue(ShardSchema.KEY);
    if (storedSchema != null) {
      schema.setRules(ShardSchema.decode(storedSchema.bytes()));
    }
  }

  public RebuildEvaluator getRebuildEvaluator() {
    return new RebuildEvaluator(state, this, entry, graph, mirrors);
  }

  /** Starts an entry unless one is open. An entry without records serves as a barrier. */
  public void openEntry() {
    if (!hasOpenEntry()) {
      loggedTimeMs = Math.max(loggedTimeMs, clusterTimeMs.getAsLong());
      entry.begin(loggedTimeMs, changes.getNextSequence());
      onEntryOpened.run();
    }
  }

  public boolean hasOpenEntry() {
    return entry.size() > 0;
  }

  public int getOpenEntryBytes() {
    return entry.size();
  }

  /** Returns the length of all entries that are not yet applied, including the open one. */
  public long getPendingBytes() {
    return proposedBytes + entry.size();
  }

  /** Closes the open entry and returns its payload, which must be proposed next. */
  public byte[] takeEntry(boolean isCompressionEnabled) {
    boolean isBulk =
        entry.size() >= MIN_BULK_ENTRY_BYTES
            && entry.changeCount() >= MIN_BULK_CHANGES_PER_CALL * Math.max(1, callCount);
    callCount = 0;
    byte[] payload = entry.buildPayload();
    changes.onEntryClosed(payload);
    proposedBytes += payload.length;
    releaseBuffersAbove(Math.max(maxInputBytes, payload.length));
    maxInputBytes = 0;
    if (!isCompressionEnabled || (!isBulk && entry.changeCount() < MIN_PACKED_CHANGE_COUNT)) {
      return payload;
    }
    return isBulk ? EntryCompression.compress(payload) : EntryCompression.pack(payload);
  }

  /** Returns the applied or pending outcome of the request with {@code key}. */
  public @Nullable RequestOutcome findOutcome(RequestKey key) {
    RequestOutcome pending = pendingOutcomes.get(key);
    return pending != null ? pending : state.getOutcomes().find(key);
  }

  /** Evaluates a request that has no origin. */
  public @Nullable RequestOutcome evaluate(RequestIdentity identity, WireReader input) {
    return evaluate(identity, new Slice(), input);
  }

  /** Evaluates a request that no budget limits, and whose target shards run no deletion. */
  public @Nullable RequestOutcome evaluate(
      RequestIdentity identity, Slice origin, WireReader input) {
    return evaluate(identity, origin, input, RemoteDeletions.NONE, _ -> {});
  }

  /**
   * Evaluates the remaining mutations of {@code input} atomically and logs the outcome, also if it
   * is a rejection. The request must have no outcome yet. An exception leaves no effect.
   *
   * @param origin see {@link Origins}; the schema decides how much of it the changes record
   * @param chargeMemory called as {@link #getPendingBytes} grows, with the request's further bytes.
   *     It throws to refuse the request
   * @return null if the request must wait for a deletion or a schema change; nothing is logged, and
   *     the request may be retried
   * @throws RemoteDeletions.UnreadException if the request depends on unread {@code
   *     remoteDeletions}
   */
  public @Nullable RequestOutcome evaluate(
      RequestIdentity identity,
      Slice origin,
      WireReader input,
      RemoteDeletions remoteDeletions,
      IntConsumer chargeMemory) {
    beginCall(input);
    boolean isFinal = false;
    int startSize = entry.size();
    long startSequence = entry.nextSequence();
    int nextChargeBytes = 0;
    int mutationIndex = 0;
    results.begin();
    Attribution attribution = schema.getRules().state().accepted().getAttribution();
    graph.origin.wrap(origin.array(), origin.offset(), attribution.getRecordedLength(origin));
    try {
      for (int prefetchedEnd = 0; input.hasRemaining(); mutationIndex++) {
        if (input.position() >= prefetchedEnd) {
          prefetchedEnd = LookupPrefetcher.prefetchMutations(state.getGraph(), input);
        }
        graph.checkReadLimit();
        mutations.evaluate(mutation.decode(input), remoteDeletions);
        int byteCount = entry.size() - startSize + deletions.getStagedBytes();
        if (byteCount > Limits.MAX_CHANGE_BYTES_PER_SHARD) {
          throw new RejectedException(Rejection.CHANGES_TOO_LARGE);
        }
        if (byteCount >= nextChargeBytes) {
          nextChargeBytes = byteCount + CHARGE_STEP_BYTES;
          chargeMemory.accept(deletions.getStagedBytes());
        }
      }
      isFinal = true;
      deletions.startStaged(identity);
      mergeLocks.logLateMerges(state, this);
      ShardSchema violatedRules = schema.findStagedRules();
      if (violatedRules != null) {
        setSchema(violatedRules);
      }
    } catch (RejectedException e) {
      rollBack(startSize, startSequence);
      if (e.getRejection() == Rejection.DELETION_IN_PROGRESS) {
        return null;
      }
      isFinal = true;
      results.setRejection(e.getRejection(), mutationIndex, e.getDetail());
    } catch (RuntimeException e) {
      rollBack(startSize, startSequence);
      throw e;
    } finally {
      mergeLocks.endRequest(!isFinal);
      endCall();
    }
    RequestOutcome outcome = new RequestOutcome(identity, Slice.of(results.toByteArray()));
    logOutcome(outcome);
    return outcome;
  }

  /**
   * Claims the key of {@code identity}, which no request may have, and returns the body hash of its
   * first claim. A claim is an outcome without results.
   */
  public int claimKey(RequestIdentity identity) {
    RequestOutcome claim = findOutcome(identity.key());
    if (claim == null) {
      results.begin();
      claim = new RequestOutcome(identity, Slice.of(results.toByteArray()));
      logOutcome(claim);
    }
    return claim.identity().bodyHash();
  }

  /** Moves logged time back to cluster time if it is more than {@code maxSkewMs} ahead. */
  public void resetFutureTime(long maxSkewMs) {
    if (!hasOpenEntry() && loggedTimeMs - clusterTimeMs.getAsLong() > maxSkewMs) {
      loggedTimeMs = 0;
      openEntry();
    }
  }

  /**
   * Keeps the next outcome until the expiry watermark reaches {@code timeMs}. If that needs a log
   * record, the record covers {@code headroomMs} more.
   */
  public void advanceOutcomeTime(long timeMs, long headroomMs) {
    openEntry();
    if (timeMs > Math.max(loggedTimeMs, outcomeTimeMs)) {
      outcomeTimeMs = timeMs + headroomMs;
      logTime(HiddenRecord.OUTCOME_TIME, outcomeTimeMs);
    }
  }

  /** Raises the expiry watermark to {@code timeMs} if that discards any outcome. */
  public void expireOutcomes(long timeMs) {
    if (state.getOutcomes().canExpireThrough(timeMs)) {
      expiredThroughMs = Math.max(expiredThroughMs, timeMs);
      logTime(HiddenRecord.OUTCOME_EXPIRY, expiredThroughMs);
    }
  }

  /**
   * Returns whether a request began before the shard's last rebuild.
   *
   * @param outcome the result of {@link #findOutcome}
   * @param attemptTimeMs the time of its first attempt, or 0
   */
  public boolean precedesRebuild(@Nullable RequestOutcome outcome, long attemptTimeMs) {
    if (rebuildTimes.attemptTimeMs() == 0) {
      return false;
    }
    return outcome == null
        ? attemptTimeMs > 0 && attemptTimeMs <= rebuildTimes.attemptTimeMs()
        : state.getOutcomes().findTimeMs(outcome.identity().key()) <= rebuildTimes.outcomeTimeMs();
  }

  /**
   * Evaluates the conditional {@code DELETE_EDGE} mutations of {@code input}, skipping those whose
   * condition fails. Idempotent, so it needs no outcome. An exception leaves no effect.
   *
   * @param origin the changes record all of it
   * @return the edges of a deletion that covers updates, if they have another version. Their puts
   *     wait until they are deleted or {@link #unlockEdges} is called, so that the deletion's next
   *     attempt succeeds
   */
  public List<Slice> deleteEdgesAtVersions(Slice origin, WireReader input) {
    List<Slice> lockedEdges = new ArrayList<>();
    beginCall(input);
    int startSize = entry.size();
    long startSequence = entry.nextSequence();
    graph.origin.wrap(origin);
    try {
      for (int prefetchedEnd = 0; input.hasRemaining(); ) {
        if (input.position() >= prefetchedEnd) {
          prefetchedEnd = LookupPrefetcher.prefetchMutations(state.getGraph(), input);
        }
        mutations.deleteEdgeAtVersion(mutation.decode(input), lockedEdges);
      }
      return lockedEdges;
    } catch (RuntimeException e) {
      rollBack(startSize, startSequence);
      runningDeletions.unlockEdges(lockedEdges);
      throw e;
    } finally {
      endCall();
    }
  }

  /** Releases a result of {@link #deleteEdgesAtVersions}. */
  public void unlockEdges(List<Slice> lockedEdges) {
    runningDeletions.unlockEdges(lockedEdges);
  }

  /** Returns a view of the {@link UpdatedEdges} of the deletion under {@code key}. */
  public Set<UpdatedEdges.Edge> getUpdatedEdges(String key) {
    return runningDeletions.getUpdatedEdges(key);
  }

  /** Returns the version of an in half of {@code target} after all pending entries, or 0. */
  public long findInHalfVersion(Slice target, UpdatedEdges.Edge edge) {
    PendingGraph.Element half =
        graph.findEdge(target, EdgeDirection.IN, edge.label(), edge.source(), edge.key());
    return half == null ? 0 : half.version;
  }

  /** Returns whether a running erasure of {@code target} covers its in half of {@code edge}. */
  public boolean isInHalfBeingErased(Slice target, UpdatedEdges.Edge edge) {
    return runningDeletions.isInHalfBeingErased(target, edge);
  }

  /** Returns the system values of the unfinished deletions of {@code vertex}, by their keys. */
  public Map<String, SystemValue> listDeletions(Slice vertex) {
    Map<String, SystemValue> values = new HashMap<>();
    for (String key : runningDeletions.getDeletionKeys(vertex)) {
      values.put(key, Objects.requireNonNull(getSystemValue(key)));
    }
    return values;
  }

  /** Logs the last step of the {@link Deletion} under {@code key}, whose edges are all deleted. */
  public void finishDeletion(String key) {
    graph.beginRequest();
    try {
      deletions.finishDeletion(key);
    } finally {
      endCall();
    }
  }

  /** Returns the encoded length of all unfinished deletions. */
  public long getDeletionBytes() {
    return runningDeletions.getByteCount();
  }

  /**
   * Appends the in halves of the length-prefixed mirrors in {@code input} that are new.
   *
   * @return false, with nothing appended, if the mirror that precedes them has yet to arrive
   * @throws io.raftgraph.protocol.RaftGraphException if the sender's shard has since been rebuilt
   */
  public boolean acceptMirrors(MirrorBatchHeader header, WireReader input) {
    beginCall(input);
    try {
      return mirrors.acceptBatch(header, input);
    } finally {
      endCall();
    }
  }

  /** Logs that {@code peerShard} saved the mirrors through {@code version} by {@code peerIndex}. */
  public void recordMirrorProgress(int peerShard, long version, long peerIndex) {
    beginRecord(HiddenRecord.MIRROR_PROGRESS)
        .writeVarint(peerShard)
        .writeVarint(version)
        .writeVarint(peerIndex);
    entry.endRecord();
  }

  /** Returns the schema rules after all pending entries. */
  public ShardSchema getSchema() {
    return schema.getRules();
  }

  /** Logs {@code rules}, under which all later mutations are evaluated. */
  public void setSchema(ShardSchema rules) {
    setSystemValue(ShardSchema.KEY, rules.encode());
    schema.setRules(rules);
  }

  /** Returns the value of {@code key} after all pending entries. */
  public @Nullable SystemValue getSystemValue(String key) {
    SystemValueUpdate pending = pendingSystemValues.get(key);
    return pending != null ? pending.value() : state.getSystemValue(key);
  }

  /** Returns the values whose keys start with {@code prefix}, after all pending entries. */
  public SortedMap<String, SystemValue> listSystemValues(String prefix) {
    SortedMap<String, SystemValue> values = new TreeMap<>(state.listSystemValues(prefix));
    pendingSystemValues.forEach(
        (key, update) -> {
          if (key.startsWith(prefix)) {
            values.compute(key, (_, _) -> update.value());
          }
        });
    return values;
  }

  /** Sets {@code key}, or removes it if {@code bytes} is null; returns its new version. */
  public long setSystemValue(String key, byte @Nullable [] bytes) {
    SystemValueUpdate update = SystemValueUpdate.of(key, ++lastSystemValueVersion, bytes);
    update.encode(beginRecord(HiddenRecord.SYSTEM_VALUE));
    entry.endRecord();
    pendingSystemValues.put(key, update);
    return bytes == null ? 0 : update.version();
  }

  /** Like {@link #setSystemValue}, if {@code key} has {@code expectedVersion}; 0 means absent. */
  public boolean compareAndSetSystemValue(
      String key, long expectedVersion, byte @Nullable [] bytes) {
    SystemValue current = getSystemValue(key);
    if (expectedVersion != (current == null ? 0 : current.version())) {
      return false;
    }
    setSystemValue(key, bytes);
    return true;
  }

  void logOutcome(RequestOutcome outcome) {
    outcome.encode(beginRecord(HiddenRecord.OUTCOME));
    entry.endRecord();
    pendingOutcomes.put(outcome.identity().key(), outcome);
  }

  long getNextVersion() {
    return changes.getNextSequence() + versionOffset;
  }

  /** Returns the encoded change with {@code sequence}, which is valid until the next call. */
  Slice getPendingChange(long sequence) {
    return changes.getChange(sequence);
  }

  long getReceivedVersion(int sourceShard) {
    return mirrors.getReceivedVersion(sourceShard);
  }

  void onEntryApplied(int payloadLength) {
    proposedBytes -= payloadLength;
    changes.onEntryApplied(state.getNextSequence());
    releaseBuffersAbove(payloadLength);
  }

  void onOutcomeApplied() {
    pendingOutcomes.pollFirstEntry();
  }

  void onSystemValueApplied(SystemValueUpdate update) {
    SystemValueUpdate pending = pendingSystemValues.get(update.key());
    if (pending != null && pending.version() == update.version()) {
      pendingSystemValues.remove(update.key());
    }
  }

  private MutationEvaluator createMutationEvaluator() {
    return new MutationEvaluator(
        state,
        entry,
        graph,
        deletions,
        runningDeletions,
        results,
        versionOffset,
        schema,
        mergeLocks);
  }

  private void beginCall(WireReader input) {
    openEntry();
    callCount++;
    maxInputBytes = Math.max(maxInputBytes, input.array().length);
    graph.beginRequest();
  }

  /** A request that was rolled back has left a buffer that exceeds the open entry. */
  private void endCall() {
    graph.clearOrigin();
    graph.releaseElements();
    releaseBuffersAbove(Math.max(graph.readBytes, entry.array().length / 2 - entry.size()));
  }

  /** Replaces the reusable cursors if they have handled {@code byteCount} and that is too much. */
  private void releaseBuffersAbove(long byteCount) {
    if (byteCount > state.getMaxRetainedBytes()) {
      entry.trimBuffer();
      graph.releaseBuffers();
      mirrors.releaseBuffers();
      schema.releaseBuffers();
      mutation = new MutationView();
      mutations = createMutationEvaluator();
    }
  }

  private void rollBack(int entrySize, long sequence) {
    entry.rollBack(entrySize, sequence);
    changes.rollBack(sequence);
    deletions.discardStaged();
    schema.discardStagedRules();
  }

  private void logTime(HiddenRecord kind, long timeMs) {
    beginRecord(kind).writeLong(timeMs);
    entry.endRecord();
  }

  private WireWriter beginRecord(HiddenRecord kind) {
    openEntry();
    return entry.beginRecord(kind);
  }
}

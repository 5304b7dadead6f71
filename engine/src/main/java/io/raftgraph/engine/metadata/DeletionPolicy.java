package io.raftgraph.engine.metadata;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One loop's access to the metadata values under one key prefix that decide what leaders delete.
 *
 * <p>Invariant: once {@link #storeValue} has succeeded, no leader logs a deletion from an earlier
 * value. A leader uses only values that it read linearizably in its term, and a change invalidates
 * those reads on the confirmed leader of every shard.
 */
public final class DeletionPolicy {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /** Bounds the reuse of a read by a leader that an invalidation does not reach. */
  private static final long READ_LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);

  private record Read(long term, long expiryNs, SortedMap<String, SystemValue> values) {}

  private final EngineLoop loop;
  private final MetadataStore metadata;
  private final String keyPrefix;
  private final MessageType invalidationType;
  private final Map<Integer, Read> readsByShard = new HashMap<>();
  private long invalidationCount;

  public DeletionPolicy(
      EngineLoop loop,
      Replicas replicas,
      MetadataStore metadata,
      String keyPrefix,
      MessageType invalidationType) {
    this.loop = loop;
    this.metadata = metadata;
    this.keyPrefix = keyPrefix;
    this.invalidationType = invalidationType;
    replicas.registerCallHandler(
        invalidationType,
        (replica, caller, _) ->
            replica.awaitLeaderRead(
                Waiter.of(() -> invalidateReads(replica, caller), caller::redirect)));
  }

  /** Reads the values linearizably. */
  public void readValues(
      Consumer<SortedMap<String, SystemValue>> onValues, Consumer<ErrorDetail> onFailure) {
    SystemValueCalls.list(
        loop,
        loop.getTopology().getMetadataShard(),
        keyPrefix,
        loop.getNowNs() + TIMEOUT_NS,
        onValues,
        onFailure);
  }

  /**
   * Obtains the values from which {@code leader} may log deletions. They are valid only during the
   * call of {@code onConfirmed}.
   */
  public void confirmValues(
      Replica leader,
      Consumer<SortedMap<String, SystemValue>> onConfirmed,
      Runnable onUnconfirmed) {
    if (!leader.isLeader()) {
      onUnconfirmed.run();
      return;
    }
    long term = leader.getTerm();
    Read read = readsByShard.get(leader.getShard());
    if (read != null && read.term() == term && loop.getNowNs() < read.expiryNs()) {
      onConfirmed.accept(read.values());
      return;
    }
    long expectedInvalidationCount = invalidationCount;
    long expiryNs = loop.getNowNs() + READ_LIFETIME_NS;
    readValues(
        values -> {
          if (invalidationCount == expectedInvalidationCount
              && leader.isLeader()
              && leader.getTerm() == term) {
            readsByShard.put(leader.getShard(), new Read(term, expiryNs, values));
            onConfirmed.accept(values);
          } else {
            onUnconfirmed.run();
          }
        },
        _ -> onUnconfirmed.run());
  }

  /**
   * Replaces {@code previous}, the value of {@code key}, and runs {@code onEffective} once every
   * shard's leader has confirmed the change.
   *
   * <p>{@code previous} was read while the client of {@code context} still waited, so the change
   * cannot replace one that the client made after it gave up.
   */
  public void storeValue(
      String key,
      @Nullable SystemValue previous,
      byte[] value,
      Runnable onCommitted,
      Runnable onEffective,
      RequestContext context) {
    if (context.isCancelled()) {
      context.fail(ErrorCode.UNAVAILABLE, "the request was cancelled");
      return;
    }
    metadata.compareAndSet(
        key,
        previous == null ? 0 : previous.version(),
        value,
        () -> {
          onCommitted.run();
          new Invalidation(onEffective, context::fail).callLeaders();
        },
        error ->
            context.fail(
                error.getCode() == ErrorCode.CONDITION_FAILED
                    ? Errors.createDetail(
                        ErrorCode.UNAVAILABLE, "the policy changed concurrently; retry")
                    : error));
  }

  private void invalidateReads(Replica leader, Caller caller) {
    invalidationCount++;
    readsByShard.remove(leader.getShard());
    LeaderCalls.awaitCommit(leader, caller, caller::reply);
  }

  /** The calls to all leaders after one change. */
  private final class Invalidation {
    private final Runnable onSuccess;
    private final Consumer<ErrorDetail> onFailure;
    private final int shardCount = loop.getTopology().getShardCount();
    private final SortedSet<Integer> failedShards = new TreeSet<>();
    private int completedCount;

    Invalidation(Runnable onSuccess, Consumer<ErrorDetail> onFailure) {
      this.onSuccess = onSuccess;
      this.onFailure = onFailure;
    }

    void callLeaders() {
      for (int shard = 0; shard < shardCount; shard++) {
        callLeader(shard);
      }
    }

    private void callLeader(int shard) {
      loop.getCalls()
          .callLeader(
              shard,
              invalidationType,
              loop.getNowNs() + TIMEOUT_NS,
              ShardCall.of(
                  _ -> {},
                  _ -> completeCall(),
                  _ -> {
                    failedShards.add(shard);
                    completeCall();
                  }));
    }

    private void completeCall() {
      if (++completedCount < shardCount) {
        return;
      }
      if (failedShards.isEmpty()) {
        onSuccess.run();
      } else {
        onFailure.accept(
            Errors.createDetail(
                ErrorCode.OUTCOME_UNKNOWN,
                "the policy is stored, but shards %s did not confirm it and may still apply the previous one; repeat the call"
                    .formatted(failedShards)));
      }
    }
  }
}

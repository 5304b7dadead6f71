package io.raftgraph.engine.lifecycle;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.RemoteDeletions;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link RemoteDeletions} for all leaders of one loop. It has at most one call per target
 * shard, and the requests that arrive meanwhile share the next.
 */
public final class DeletionQueries {
  /** Outlasts an election. After it, a write with {@code wait_for: SOURCE} goes on. */
  private static final long EARLY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(750);

  /** A call that would name more vertices lists all deletions instead. */
  private static final int MAX_VERTEX_BYTES = 64 << 10;

  /** One request's wait for its target shards. */
  private static final class Query {
    final Map<Integer, Map<Slice, List<Deletion>>> deletionsByShard = new HashMap<>();
    final BitSet targetShards = new BitSet();
    final boolean isEarly;
    @Nullable Consumer<RemoteDeletions> onEnded;
    int pendingCount;

    Query(boolean isEarly, Consumer<RemoteDeletions> onEnded) {
      this.isEarly = isEarly;
      this.onEnded = onEnded;
    }

    void finish() {
      Consumer<RemoteDeletions> callback = onEnded;
      onEnded = null;
      if (callback != null) {
        callback.accept(new RemoteDeletions(Map.copyOf(deletionsByShard), isEarly));
      }
    }
  }

  /** The queries that share one call, and their target vertices. */
  private record Batch(List<Query> queries, WireWriter vertices) {}

  private final EngineLoop loop;
  private final Map<Integer, Batch> nextBatchesByShard = new HashMap<>();
  private final BitSet callingShards = new BitSet();

  public DeletionQueries(EngineLoop loop, Replicas replicas) {
    this.loop = loop;
    LeaderCalls.register(replicas, MessageType.LIST_DELETIONS, DeletionQueries::listDeletions);
  }

  /**
   * Passes to {@code onEnded} the deletions at the targets of the edge puts in {@code mutations}.
   * The term of {@code source} may have ended by then.
   *
   * @param earlyDeadlineNs the deadline of a write that does not wait for its target shards, or
   *     null
   */
  public void readDeletions(
      ShardState source,
      WireReader mutations,
      @Nullable Long earlyDeadlineNs,
      Consumer<RemoteDeletions> onEnded) {
    Query query = new Query(earlyDeadlineNs != null, onEnded);
    for (MutationView mutation = new MutationView(); mutations.hasRemaining(); ) {
      if (mutation.decode(mutations).isEdge() && mutation.isPut()) {
        int shard = source.getShardOf(mutation.target);
        if (shard != source.getShard()) {
          addTarget(query, shard, mutation.target);
        }
      }
    }
    if (earlyDeadlineNs != null) {
      loop.schedule(
          Math.min(EARLY_TIMEOUT_NS, (earlyDeadlineNs - loop.getNowNs()) / 2), query::finish);
    }
    for (int shard : query.targetShards.stream().toArray()) {
      sendNextBatch(shard);
    }
  }

  private void addTarget(Query query, int shard, Slice target) {
    Batch batch =
        nextBatchesByShard.computeIfAbsent(
            shard, _ -> new Batch(new ArrayList<>(), new WireWriter()));
    if (!query.targetShards.get(shard)) {
      query.targetShards.set(shard);
      query.pendingCount++;
      batch.queries.add(query);
    }
    if (batch.vertices.size() <= MAX_VERTEX_BYTES) {
      target.writeDelimited(batch.vertices);
    }
  }

  private void sendNextBatch(int shard) {
    Batch batch = callingShards.get(shard) ? null : nextBatchesByShard.remove(shard);
    if (batch == null) {
      return;
    }
    callingShards.set(shard);
    long deadlineNs = loop.getNowNs() + Deletions.STEP_TIMEOUT_NS;
    Consumer<@Nullable Map<String, SystemValue>> onEnded =
        values -> finishBatch(shard, batch, values);
    if (batch.vertices.size() > MAX_VERTEX_BYTES
        || loop.getTopology().getFeatureLevel() < MessageType.LIST_DELETIONS.featureLevel()) {
      SystemValueCalls.list(
          loop, shard, Deletion.KEY_PREFIX, deadlineNs, onEnded::accept, _ -> onEnded.accept(null));
      return;
    }
    loop.getCalls()
        .callLeader(
            shard,
            MessageType.LIST_DELETIONS,
            deadlineNs,
            ShardCall.of(
                request -> request.writeRaw(batch.vertices.array(), 0, batch.vertices.size()),
                reply -> onEnded.accept(SystemValueCalls.readValues(reply)),
                _ -> onEnded.accept(null)));
  }

  /** {@code values} is null if the call has failed. */
  private void finishBatch(int shard, Batch batch, @Nullable Map<String, SystemValue> values) {
    callingShards.clear(shard);
    sendNextBatch(shard);
    Map<Slice, List<Deletion>> deletionsByVertex = new HashMap<>();
    for (SystemValue value : values == null ? List.<SystemValue>of() : values.values()) {
      Deletion deletion = Deletion.decode(value.bytes());
      deletionsByVertex.computeIfAbsent(deletion.getVertex(), _ -> new ArrayList<>()).add(deletion);
    }
    for (Query query : batch.queries) {
      if (values != null) {
        query.deletionsByShard.put(shard, deletionsByVertex);
      }
      if (--query.pendingCount == 0) {
        query.finish();
      }
    }
  }

  /** The values are read first, because the leader read then proves that they were current. */
  private static void listDeletions(Replica leader, Caller caller, WireReader request) {
    Map<String, SystemValue> values = new TreeMap<>();
    for (Slice vertex = new Slice(); request.hasRemaining(); ) {
      values.putAll(leader.getEvaluator().listDeletions(vertex.readDelimited(request)));
    }
    leader.awaitLeaderRead(
        Waiter.of(() -> SystemValueCalls.writeValues(values, caller.reply()), caller::redirect));
  }
}

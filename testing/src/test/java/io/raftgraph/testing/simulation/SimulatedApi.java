package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.engine.Engine;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.cypher.store.NativeApi;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The native API of one node of a {@link BlockingCluster}, for Cypher. */
public final class SimulatedApi implements NativeApi {
  public final BlockingCluster cluster;
  private final int nodeId;
  private final List<MessageLite> sentRequests = new ArrayList<>();
  private Consumer<List<? extends MessageLite>> beforeBatch = _ -> {};

  public SimulatedApi(BlockingCluster cluster, int nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    cluster.runUntil(() -> getClusterTimeMs() != 0);
  }

  /** Starts a cluster of three nodes. */
  public static SimulatedApi start(long seed, int shardCount) {
    return new SimulatedApi(new BlockingCluster(seed, 3, shardCount, 3, Map.of()), 1);
  }

  /** Returns the live list of all requests. */
  public List<MessageLite> getSentRequests() {
    return sentRequests;
  }

  /** Sets what runs before each batch is sent, such as a fault. */
  public void setBeforeBatch(Consumer<List<? extends MessageLite>> action) {
    beforeBatch = action;
  }

  @Override
  public List<byte[]> readAll(List<? extends MessageLite> requests, Budget budget) {
    List<byte[]> responses = new ArrayList<>();
    for (Reply reply : callAll(requests)) {
      if (reply.error() != null) {
        throw new RaftGraphException(reply.error());
      }
      responses.add(reply.response());
    }
    return responses;
  }

  @Override
  public List<Reply> writeAll(List<WriteRequest> requests) {
    return callAll(requests);
  }

  @Override
  public Reply applySchema(ApplySchemaRequest request) {
    return callAll(List.of(request)).getFirst();
  }

  private List<Reply> callAll(List<? extends MessageLite> requests) {
    beforeBatch.accept(requests);
    sentRequests.addAll(requests);
    List<CompletableFuture<byte[]>> calls =
        requests.stream().map(request -> cluster.send(nodeId, request)).toList();
    cluster.runUntil(() -> calls.stream().allMatch(CompletableFuture::isDone));
    return calls.stream()
        .map(
            call ->
                call.isCompletedExceptionally()
                    ? new Reply(new byte[0], ((RaftGraphException) call.exceptionNow()).getDetail())
                    : new Reply(call.resultNow(), null))
        .toList();
  }

  @Override
  public void sleep(long durationNs) {
    cluster.runFor(Duration.ofNanos(durationNs));
  }

  @Override
  public long getMonotonicTimeNs() {
    return TimeUnit.MILLISECONDS.toNanos(cluster.getTrueTimeMs());
  }

  @Override
  public long getClusterTimeMs() {
    return getEngine().getClock().getSynchronizedTimeMs();
  }

  @Override
  public int getShardCount() {
    return getEngine().getNode().getControlLoop().getTopology().getShardCount();
  }

  @Override
  public int getFeatureLevel() {
    return getEngine().getNode().getControlLoop().getTopology().getFeatureLevel();
  }

  /** A seed must repeat a run, and the secret decides the shards of merged vertices. */
  @Override
  public byte[] createSecret() {
    return new byte[] {(byte) nodeId};
  }

  @Override
  public CompiledSchema getCachedSchema() {
    return getEngine().getSchema();
  }

  private Engine getEngine() {
    return requireNonNull(cluster.cluster.getMachine(nodeId).process).getEngine();
  }
}

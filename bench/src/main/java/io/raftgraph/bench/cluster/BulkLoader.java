package io.raftgraph.bench.cluster;

import io.raftgraph.bench.load.Partition;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.client.CallType;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.ResponseHandler;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes generated elements through the client, in large requests of one shard each. */
public final class BulkLoader {
  /**
   * Appends the mutation {@code item} to {@code request}, and returns its routing hash.
   * Thread-safe.
   */
  public interface MutationSource {
    long writeMutation(WireWriter request, int item);
  }

  private static final int REQUEST_BYTES = 256 << 10;
  private static final int MAX_REQUESTS_PER_NODE = 32;

  /**
   * Keeps a shard below {@code write.uncommitted.size}. Otherwise all requests in flight are soon
   * for the slowest shard, which refuses most of them until some time out.
   */
  private static final int MAX_REQUESTS_PER_SHARD = 16;

  private final RaftGraphClient client;
  private final Partition partition;
  private final int threadCount;
  private final int maxRequests;
  private final Semaphore requestPermits;
  private final Semaphore[] permitsByShard;
  private final AtomicReference<@Nullable ErrorDetail> firstError = new AtomicReference<>();

  /** Loads the share {@code partition} of all items, with {@code threadCount} encoding threads. */
  public BulkLoader(RaftGraphClient client, Partition partition, int threadCount) {
    this.client = client;
    this.partition = partition;
    this.threadCount = threadCount;
    maxRequests =
        Math.ceilDiv(
            MAX_REQUESTS_PER_NODE * client.getTopology().getNodes().size(), partition.count());
    requestPermits = new Semaphore(maxRequests);
    permitsByShard = new Semaphore[client.getTopology().getShardCount()];
    Arrays.setAll(
        permitsByShard,
        _ -> new Semaphore(Math.ceilDiv(MAX_REQUESTS_PER_SHARD, partition.count())));
  }

  public void loadDataSet(DataSet dataSet) {
    RequestEncoder encoder = new RequestEncoder(dataSet.getKeys());
    for (VertexLabel label : VertexLabel.values()) {
      loadItems(
          dataSet.getVertexCount(label),
          (request, index) ->
              encoder.writeVertex(
                  request,
                  label,
                  index,
                  dataSet.getKeys().getInitialRisk(label, index),
                  Workload.NO_PAYMENT));
    }
    for (EdgeLabel label : EdgeLabel.values()) {
      // Falling edge numbers write each vertex's edges oldest first, as they would have arrived.
      int edgeCount = dataSet.getEdgeCount(label);
      sendItems(
          edgeCount,
          (request, item) ->
              encoder.writeNewEdge(request, dataSet.getEdge(label, edgeCount - 1 - item)));
    }
    awaitResponses();
  }

  /** Returns when the items 0 to {@code itemCount - 1} of this loader's share are saved. */
  public void loadItems(int itemCount, MutationSource source) {
    sendItems(itemCount, source);
    awaitResponses();
  }

  private void sendItems(int itemCount, MutationSource source) {
    long size = partition.getSize(itemCount);
    IntStream.range(0, threadCount)
        .parallel()
        .forEach(
            thread ->
                loadRange(
                    (int) (size * thread / threadCount),
                    (int) (size * (thread + 1) / threadCount),
                    source));
  }

  private void awaitResponses() {
    requestPermits.acquireUninterruptibly(maxRequests);
    requestPermits.release(maxRequests);
    throwFirstError();
  }

  private void loadRange(int fromPosition, int toPosition, MutationSource source) {
    int shardCount = client.getTopology().getShardCount();
    WireWriter mutation = new WireWriter();
    WireWriter[] requests =
        Stream.generate(WireWriter::new).limit(shardCount).toArray(WireWriter[]::new);
    long[] routingHashes = new long[shardCount];
    for (int position = fromPosition; position < toPosition; position++) {
      long routingHash = source.writeMutation(mutation.clear(), partition.getItem(position));
      int shard = ShardRouting.getShard(routingHash, shardCount);
      routingHashes[shard] = routingHash;
      if (requests[shard].writeRaw(mutation.array(), 0, mutation.size()).size() >= REQUEST_BYTES) {
        sendRequest(requests[shard], routingHash);
      }
    }
    for (int shard = 0; shard < shardCount; shard++) {
      if (requests[shard].size() > 0) {
        sendRequest(requests[shard], routingHashes[shard]);
      }
    }
  }

  private void sendRequest(WireWriter request, long routingHash) {
    throwFirstError();
    Semaphore shardPermits =
        permitsByShard[ShardRouting.getShard(routingHash, permitsByShard.length)];
    shardPermits.acquireUninterruptibly();
    requestPermits.acquireUninterruptibly();
    client.sendEncoded(
        CallType.WRITE,
        routingHash,
        request,
        new ResponseHandler() {
          @Override
          public void onResponse(byte[] bytes, int offset, int length) {
            shardPermits.release();
            requestPermits.release();
          }

          @Override
          public void onError(ErrorDetail error) {
            firstError.compareAndSet(null, error);
            shardPermits.release();
            requestPermits.release();
          }
        });
    request.clear();
  }

  private void throwFirstError() {
    ErrorDetail error = firstError.get();
    if (error != null) {
      throw new RaftGraphException(error);
    }
  }
}

package io.raftgraph.testing.process;

import io.grpc.StatusRuntimeException;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.ChangeStreamsGrpc;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.testing.history.History;
import io.raftgraph.testing.history.StreamRecord;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * Follows one shard over plain gRPC and records every batch. It resumes on a random node after each
 * failure, and at random times.
 */
final class StreamRecorder {
  private static final int MAX_CALL_DURATION_MS = 3000;

  private final RaftGraphClient client;
  private final StreamRecord record;
  private final RandomGenerator random;
  private SubscribeRequest request;
  private volatile long lastSequence = -1;

  StreamRecorder(RaftGraphClient client, History history, int shard, RandomGenerator random) {
    this.client = client;
    this.random = random;
    this.request =
        SubscribeRequest.newBuilder()
            .setShard(shard)
            .setFrom(SubscribeRequest.From.EARLIEST)
            .build();
    this.record = history.beginStream(request);
  }

  int getShard() {
    return record.getRequest().getShard();
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Runs one subscription until it fails or reaches its deadline. */
  void runSubscription() {
    List<NodeInfo> nodes = client.getTopology().getNodes();
    try {
      ChangeStreamsGrpc.newBlockingStub(
              client.getChannel(nodes.get(random.nextInt(nodes.size())).getId()))
          .withDeadlineAfter(random.nextInt(1, MAX_CALL_DURATION_MS), TimeUnit.MILLISECONDS)
          .subscribe(request)
          .forEachRemaining(this::recordBatch);
    } catch (StatusRuntimeException | IllegalArgumentException e) {
      // The node is down or was just removed. The history checker validates the errors in batches.
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
    }
  }

  private void recordBatch(StreamBatch batch) {
    record.addBatch(batch);
    if (!batch.hasError()) {
      request = request.toBuilder().clearFrom().setToken(batch.getToken()).build();
      lastSequence = batch.getLastSequence();
    }
  }
}

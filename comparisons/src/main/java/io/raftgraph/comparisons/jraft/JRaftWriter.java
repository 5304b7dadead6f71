package io.raftgraph.comparisons.jraft;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.comparisons.harness.CallbackObserver;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import io.raftgraph.comparisons.harness.VertexStore;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Sends the writes of one event loop task as one batch per group, which becomes one log entry. */
final class JRaftWriter implements VertexStore.Writer {
  private record Batch(int id, WireWriter message, List<Consumer<Boolean>> callbacks) {}

  private final ScheduledExecutorService loop;
  private final Keys keys;
  private final int groupCount;
  private final List<StreamObserver<byte[]>> streams = new ArrayList<>();
  private final Map<Integer, Batch> openBatchesByGroup = new HashMap<>();
  private final Map<Integer, Batch> sentBatchesById = new HashMap<>();
  private int batchCount;
  private boolean disconnected;

  JRaftWriter(
      ScheduledExecutorService loop,
      Keys keys,
      int groupCount,
      IntFunction<Channel> channelOfNode) {
    this.loop = loop;
    this.keys = keys;
    this.groupCount = groupCount;
    for (int node = 0; node < ComparisonOptions.NODE_COUNT; node++) {
      streams.add(
          ClientCalls.asyncBidiStreamingCall(
              channelOfNode.apply(node).newCall(JRaftServer.WRITE_METHOD, CallOptions.DEFAULT),
              new CallbackObserver<>(this::completeBatch, _ -> failSentBatches())));
    }
  }

  @Override
  public ScheduledExecutorService getExecutor() {
    return loop;
  }

  @Override
  public void writeVertex(int account, int value, Consumer<Boolean> callback) {
    if (openBatchesByGroup.isEmpty()) {
      loop.execute(this::sendBatches);
    }
    long key = keys.getVertexKey(VertexLabel.ACCOUNT, account);
    Batch batch =
        openBatchesByGroup.computeIfAbsent(Math.floorMod(key, groupCount), this::createBatch);
    int keyOffset = batch.message().reserve(Keys.LENGTH);
    Keys.writeKey(key, batch.message().array(), keyOffset);
    batch.message().writeLong(value % 100).writeLong(value);
    batch.callbacks().add(callback);
  }

  private Batch createBatch(int group) {
    int id = batchCount++;
    return new Batch(id, new WireWriter().writeInt(id).writeInt(group), new ArrayList<>());
  }

  private void sendBatches() {
    openBatchesByGroup.forEach(
        (group, batch) -> {
          sentBatchesById.put(batch.id(), batch);
          streams.get(group % streams.size()).onNext(batch.message().toByteArray());
        });
    openBatchesByGroup.clear();
    if (disconnected) {
      failSentBatches();
    }
  }

  private void completeBatch(byte[] response) {
    WireReader reader = new WireReader(response);
    Batch batch = sentBatchesById.remove(reader.readInt());
    boolean succeeded = reader.readBoolean();
    if (batch != null) {
      batch.callbacks().forEach(callback -> callback.accept(succeeded));
    }
  }

  private void failSentBatches() {
    disconnected = true;
    sentBatchesById
        .values()
        .forEach(batch -> batch.callbacks().forEach(callback -> callback.accept(false)));
    sentBatchesById.clear();
  }
}

package io.raftgraph.engine.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.storage.file.FileSystem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A platform with a manual clock and no disk, which records the batches that a node sends. */
public final class RecordingPlatform implements Platform {
  @SuppressWarnings("ArrayRecordComponent")
  record SentBatch(int nodeId, byte[] bytes) {}

  final List<SentBatch> sentBatches = new ArrayList<>();
  public long nowNs;
  public boolean isBusy;
  private final MeterRegistry meterRegistry = new SimpleMeterRegistry();

  /** Returns the loops of node 1 of a cluster with default settings. */
  public List<EngineLoop> createLoops(int nodeCount, int loopCount) {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(id -> NodeInfo.newBuilder().setId(id).build())
            .toList();
    return new Node(
            new NodeConfig(1, loopCount, new Settings(Map.of(), List.of())),
            this,
            Placement.createMap(nodes, 4, 3, new SplittableRandom(1)))
        .getLoops();
  }

  public void setColdPeer(EngineLoop loop, int nodeId) {
    PeerRecord peer = new PeerRecord(nodeId);
    peer.setCold(true, nowNs);
    loop.getNode().getPeerHealth().setRecords(List.of(peer));
    loop.getNode().getPeerHealth().sampleOwnLoad(nowNs);
  }

  @Override
  public long getMonotonicTimeNs() {
    return nowNs;
  }

  @Override
  public boolean isBusy() {
    return isBusy;
  }

  @Override
  public long getWallTimeMs() {
    return 0;
  }

  @Override
  public RandomGenerator createSecureRandom() {
    return createRandom();
  }

  @Override
  public RandomGenerator createRandom() {
    return new SplittableRandom(1);
  }

  @Override
  public FileSystem getFileSystem() {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileSystem getWitnessFileSystem() {
    throw new UnsupportedOperationException();
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  @Override
  public void send(int loopIndex, int nodeId, boolean isBulk, byte[] batch, int length) {
    sentBatches.add(new SentBatch(nodeId, Arrays.copyOf(batch, length)));
  }

  @Override
  public void wakeLoop(int loopIndex) {}

  @Override
  public void wakeWalWriter() {}

  @Override
  public void runInBackground(Pool pool, Runnable task) {
    task.run();
  }

  @Override
  public void pauseBackgroundTask(long durationNs) {
    nowNs += durationNs;
  }

  @Override
  public void halt(Throwable cause) {
    throw new AssertionError(cause);
  }
}

package io.raftgraph.server;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.NodeConfig;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Three engines in memory and in virtual time, which the calling thread drives. */
final class ScratchCluster implements AutoCloseable {
  static final int NODE_COUNT = 3;
  private static final int SHARD_COUNT = 6;
  private static final long STEP_NS = TimeUnit.MICROSECONDS.toNanos(250);
  private static final Map<String, String> SETTINGS =
      Map.of(
          "wal.file.size",
          "256KiB",
          "wal.reuse.size",
          "512KiB",
          "log.segment.size",
          "256KiB",
          "query.list_cache.size",
          "1MiB",
          "checkpoint.log.size",
          "64KiB");

  private final List<Engine> engines = new ArrayList<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final long startTimeMs = System.currentTimeMillis();
  private long nowNs;

  ScratchCluster() {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, NODE_COUNT).mapToObj(ScratchCluster::describeNode).toList();
    ClusterMap map = Placement.createMap(nodes, SHARD_COUNT, NODE_COUNT, random);
    Settings settings = new Settings(SETTINGS, Engine.SETTINGS);
    for (NodeInfo node : nodes) {
      engines.add(
          Engine.create(
              new NodeConfig(node.getId(), 1, settings), new ScratchPlatform(node.getId()), map));
    }
  }

  EngineLoop getLoop(int nodeId) {
    return engines.get(nodeId - 1).getNode().getControlLoop();
  }

  /** Delivers the pending messages, and runs one cycle and one group commit of each node. */
  void runStep() {
    nowNs += STEP_NS;
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    for (Engine engine : engines) {
      engine.getNode().getControlLoop().runCycle();
      if (engine.getWal().writeBatch()) {
        engine.getWal().syncBatch();
      }
    }
  }

  @Override
  public void close() {
    engines.forEach(Engine::close);
  }

  private static NodeInfo describeNode(int nodeId) {
    String host = "node-" + nodeId + ".invalid";
    return NodeInfo.newBuilder()
        .setId(nodeId)
        .setRack(host)
        .setGrpcAddress(host + ":1")
        .setHttpAddress(host + ":2")
        .setPeerAddress(host + ":3")
        .build();
  }

  private final class ScratchPlatform implements Platform {
    private final int ownNodeId;
    private final FileSystem dataFiles = new SimulatedFileSystem();
    private final FileSystem witnessFiles = new SimulatedFileSystem();
    private final MeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    ScratchPlatform(int ownNodeId) {
      this.ownNodeId = ownNodeId;
    }

    @Override
    public long getMonotonicTimeNs() {
      return nowNs;
    }

    @Override
    public long getWallTimeMs() {
      return startTimeMs + TimeUnit.NANOSECONDS.toMillis(nowNs);
    }

    @Override
    public boolean isBusy() {
      return true;
    }

    @Override
    public double getUtilization() {
      return 0;
    }

    @Override
    public RandomGenerator createRandom() {
      return random.split();
    }

    @Override
    public FileSystem getFileSystem() {
      return dataFiles;
    }

    @Override
    public FileSystem getWitnessFileSystem() {
      return witnessFiles;
    }

    @Override
    public MeterRegistry getMeterRegistry() {
      return registry;
    }

    @Override
    public void send(int loopIndex, int nodeId, boolean isBulk, byte[] batch, int length) {
      byte[] copy = Arrays.copyOf(batch, length);
      tasks.add(() -> getLoop(nodeId).receive(ownNodeId, copy, 0, length));
    }

    @Override
    public void wakeLoop(int loopIndex) {}

    @Override
    public void wakeWalWriter() {}

    @Override
    public void runInBackground(Pool pool, Runnable task) {
      tasks.add(task);
    }

    @Override
    public void freeInBackground(Runnable task) {
      task.run();
    }

    @Override
    public void pauseBackgroundTask(long durationNs) {}

    @Override
    public void halt(Throwable cause) {
      throw new IllegalStateException("scratch node " + ownNodeId + " halted", cause);
    }
  }
}

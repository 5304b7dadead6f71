package io.raftgraph.bench.cluster;

import io.raftgraph.client.ClientBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A running cluster whose node processes the benchmark may kill and restart. */
public interface ClusterControl extends Closeable {
  /** Starts clusters. */
  interface Launcher {
    /** Returns when every shard of a new, empty cluster has a leader. */
    ClusterControl startCluster(ClusterShape shape) throws IOException, InterruptedException;
  }

  List<String> getGrpcAddresses();

  BoltEndpoint getBoltEndpoint();

  /** Returns a new builder with the cluster's addresses and credentials. */
  ClientBuilder createClientBuilder();

  /** Sends SIGKILL to all of {@code nodeIds}, and waits for their exit. */
  void killNodes(List<Integer> nodeIds) throws IOException, InterruptedException;

  /** Starts {@code nodeIds} on their existing data, and returns when they answer. */
  void restartNodes(List<Integer> nodeIds) throws IOException, InterruptedException;

  /** Like {@link #restartNodes}, but does not wait for an answer. */
  void launchNodes(List<Integer> nodeIds);

  /** Throws an exception with the end of its log if a node has ended without {@link #killNodes}. */
  void requireRunningNodes();

  /** Applies {@code fault} to a running node until the result is closed. */
  Closeable injectFault(int nodeId, SlowFault fault, long seed) throws IOException;

  /** Moves a running node into a memory cgroup of its own, which ends with the cluster. */
  MemoryGroup createMemoryGroup(int nodeId) throws IOException;

  /** Removes the files of stopped nodes from the page cache, as a reboot would. */
  void evictFiles(List<Integer> nodeIds) throws IOException, InterruptedException;

  /**
   * Runs a {@code raftgraph} command of the nodes' release on this cluster, at a low priority, and
   * returns its output.
   */
  String runCommand(String... arguments);

  /** Changes settings of a node from its next start on. */
  void updateSettings(int nodeId, Map<String, String> changes);

  /** Stops the nodes and deletes their data. */
  @Override
  void close() throws IOException;
}

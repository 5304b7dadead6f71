package io.raftgraph.cli.bench;

import io.raftgraph.bench.cluster.BoltEndpoint;
import io.raftgraph.bench.cluster.ClusterControl;
import io.raftgraph.bench.cluster.MemoryGroup;
import io.raftgraph.bench.cluster.SlowFault;
import io.raftgraph.bench.fault.NodeFaults;
import io.raftgraph.cli.cluster.Directories;
import io.raftgraph.cli.cluster.LocalCluster;
import io.raftgraph.cli.cluster.LocalNode;
import io.raftgraph.cli.cluster.PortRange;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.client.ClientBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A local cluster whose data is deleted when it is closed, or when the JVM exits before that. */
final class DisposableCluster implements ClusterControl {
  private final LocalCluster cluster;
  private final PortRange ports;
  private final @Nullable Path temporaryDirectory;

  /** Grows only under the lock, so that a check on another thread misses no kill. */
  private final Set<Integer> killedNodeIds = ConcurrentHashMap.newKeySet();

  private final List<MemoryGroup> memoryGroups = new ArrayList<>();
  private boolean closed;

  DisposableCluster(LocalCluster cluster, PortRange ports, @Nullable Path temporaryDirectory) {
    this.cluster = cluster;
    this.ports = ports;
    this.temporaryDirectory = temporaryDirectory;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  @Override
  public List<String> getGrpcAddresses() {
    return cluster.getGrpcAddresses();
  }

  @Override
  public BoltEndpoint getBoltEndpoint() {
    ClientCredentials credentials = cluster.getCredentials();
    return new BoltEndpoint(
        "neo4j://" + cluster.getNode(1).boltAddress(),
        credentials.caCertificate(),
        credentials.token());
  }

  @Override
  public ClientBuilder createClientBuilder() {
    return cluster.createClientBuilder();
  }

  @Override
  public synchronized void killNodes(List<Integer> nodeIds) {
    killedNodeIds.addAll(nodeIds);
    cluster.killNodes(nodeIds);
  }

  @Override
  public void restartNodes(List<Integer> nodeIds) {
    cluster.startNodes(nodeIds);
    killedNodeIds.removeAll(nodeIds);
  }

  @Override
  public void launchNodes(List<Integer> nodeIds) {
    cluster.launchNodes(nodeIds);
    killedNodeIds.removeAll(nodeIds);
  }

  @Override
  public synchronized void requireRunningNodes() {
    cluster.getNodeIds().stream()
        .filter(nodeId -> !killedNodeIds.contains(nodeId))
        .forEach(cluster::requireRunning);
  }

  @Override
  public Closeable injectFault(int nodeId, SlowFault fault, long seed) throws IOException {
    LocalNode node = cluster.getNode(nodeId);
    return NodeFaults.injectFault(node.pid(), node.cpuList(), cluster.getDirectory(), fault, seed);
  }

  @Override
  public synchronized MemoryGroup createMemoryGroup(int nodeId) throws IOException {
    LocalNode node = cluster.getNode(nodeId);
    memoryGroups.add(MemoryGroup.create(node.pid(), Path.of(node.dataDirectory())));
    return memoryGroups.getLast();
  }

  @Override
  public void evictFiles(List<Integer> nodeIds) throws IOException, InterruptedException {
    for (int nodeId : nodeIds) {
      NodeFaults.evictFiles(cluster.getNode(nodeId).dataDirectory());
    }
  }

  @Override
  public String runCommand(String... arguments) {
    return cluster.runCommand(arguments);
  }

  @Override
  public void updateSettings(int nodeId, Map<String, String> changes) {
    cluster.updateSettings(nodeId, changes);
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (ports) {
      cluster.destroy();
      if (temporaryDirectory != null) {
        Directories.deleteTree(temporaryDirectory);
      }
      for (MemoryGroup group : memoryGroups) {
        group.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

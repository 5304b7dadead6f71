package io.raftgraph.testing.process;

import static java.util.Objects.requireNonNull;
import static org.awaitility.Awaitility.await;

import io.raftgraph.cli.cluster.ClusterOptions;
import io.raftgraph.cli.cluster.LocalCluster;
import io.raftgraph.cli.cluster.LocalNode;
import io.raftgraph.cli.cluster.NodeLayout;
import io.raftgraph.cli.cluster.PortRange;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.ShardStatus;
import io.raftgraph.server.config.ServerSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real node processes for one test or test class: by default 3 nodes, 4 shards, 2
 * event loops per node and small heaps, on free loopback ports.
 *
 * <p>{@link #close} kills the nodes and deletes their data. Their logs stay in {@code
 * node-ID/server.log}; JUnit keeps the temporary directory of a failed test.
 */
public final class TestCluster implements AutoCloseable {
  /** Long enough for an election on a machine whose cores are shared with other tests. */
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xmx512m",
          "-XX:-UseZGC",
          "-XX:+UseSerialGC",
          "-XX:ThreadPriorityPolicy=0",
          "-XX:TieredStopAtLevel=1",
          "-ea:io.raftgraph...");

  private final PortRange ports = PortRange.reserve();
  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final @Nullable NetworkProxy network;
  private final LocalCluster cluster;
  private @Nullable RaftGraphClient client;

  private TestCluster(
      Path directory, Consumer<ClusterOptions> customizer, @Nullable NetworkProxy network) {
    this.network = network;
    ClusterOptions options =
        new ClusterOptions()
            .setShardCount(4)
            .setBasePort(ports.getBasePort())
            .addJvmOptions(JVM_OPTIONS)
            .putSetting(ServerSettings.EVENT_LOOPS.key(), "2");
    customizer.accept(options);
    IntStream.rangeClosed(1, options.getNodeCount())
        .forEach(
            id ->
                routeThroughProxy(id)
                    .forEach((key, value) -> options.putNodeSetting(id, key, value)));
    this.cluster = LocalCluster.create(directory, options);
  }

  public static TestCluster start(Path directory) {
    return start(directory, _ -> {});
  }

  public static TestCluster start(Path directory, Consumer<ClusterOptions> customizer) {
    return new TestCluster(directory, customizer, null);
  }

  /** Starts a cluster whose nodes reach each other through {@link #getNetwork}. */
  public static TestCluster startWithProxy(Path directory, Consumer<ClusterOptions> customizer) {
    return new TestCluster(directory, customizer, new NetworkProxy());
  }

  /** Returns the launcher, which has the addresses, logs and settings of the nodes. */
  public LocalCluster getLauncher() {
    return cluster;
  }

  public NetworkProxy getNetwork() {
    return requireNonNull(network, "network cuts need startWithProxy");
  }

  /** Returns a shared client, which closes with the cluster. */
  public synchronized RaftGraphClient getClient() {
    if (client == null) {
      client = cluster.createClientBuilder().setTimeout(TIMEOUT).connect();
    }
    return client;
  }

  /** Waits until {@code shard} has a leader, and returns its node id. */
  public int awaitLeader(int shard) {
    return awaitShardStatus(shard, status -> status.getLeader() != 0).getLeader();
  }

  /**
   * Waits until the replica that the cluster map prefers leads {@code shard}, and returns its node
   * id. Any other leader is about to transfer its leadership.
   */
  public int awaitPreferredLeader(int shard) {
    return awaitShardStatus(shard, status -> status.getLeader() == status.getReplicas(0).getNode())
        .getLeader();
  }

  /** Sends SIGKILL, and waits until the processes have ended. */
  public void killNodes(Integer... nodeIds) {
    cluster.killNodes(List.of(nodeIds));
  }

  /** Sends SIGTERM, and waits until the processes have ended. */
  public void stopNodes(Integer... nodeIds) {
    cluster.stopNodes(List.of(nodeIds));
  }

  /** Starts stopped nodes, and waits until they answer. */
  public void startNodes(Integer... nodeIds) {
    cluster.startNodes(List.of(nodeIds));
  }

  public void pauseNode(int nodeId) {
    sendSignal("STOP", nodeId);
  }

  public void resumeNode(int nodeId) {
    sendSignal("CONT", nodeId);
  }

  /** Starts an empty node with the next id, which is not yet in the cluster map. */
  public LocalNode launchSpareNode(String rack) {
    return cluster.launchSpareNode(rack, routeThroughProxy(cluster.getNodes().size() + 1));
  }

  /** Waits until every shard has a leader and all its replicas. */
  public void awaitComplete() {
    cluster.awaitComplete();
  }

  /** Returns the disk of a stopped node. */
  public NodeDisk getDisk(int nodeId) {
    if (cluster.isRunning(nodeId)) {
      throw new IllegalStateException(
          "node " + nodeId + " must be stopped before its disk changes");
    }
    return new NodeDisk(Path.of(cluster.getNode(nodeId).dataDirectory()));
  }

  /** Runs a client command of {@code raftgraph}, with the cluster's {@code --address} appended. */
  public CommandResult runCommand(String... arguments) {
    String address = "--address=" + String.join(",", cluster.getGrpcAddresses());
    return CommandResult.run(
        Stream.concat(Stream.of(arguments), Stream.of(address)).toArray(String[]::new));
  }

  public URI getHttpUri(int nodeId, String path) {
    return URI.create("http://" + cluster.getNode(nodeId).httpAddress() + path);
  }

  public HttpResult sendGet(int nodeId, String path) {
    return HttpResult.send(
        httpClient, HttpRequest.newBuilder(getHttpUri(nodeId, path)).timeout(TIMEOUT));
  }

  public HttpResult sendPost(int nodeId, String path, String json) {
    return HttpResult.send(
        httpClient,
        HttpRequest.newBuilder(getHttpUri(nodeId, path))
            .timeout(TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofString(json)));
  }

  @Override
  public synchronized void close() {
    try (ports;
        network) {
      if (client != null) {
        client.close();
      }
      httpClient.shutdownNow();
      cluster.destroy();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ShardStatus awaitShardStatus(int shard, Predicate<ShardStatus> condition) {
    return await("the leader of shard " + shard)
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(() -> getClient().getStatus().getShards(shard), condition);
  }

  /** Returns the settings that make other nodes reach {@code nodeId} through the proxy, if any. */
  private Map<String, String> routeThroughProxy(int nodeId) {
    return network == null
        ? Map.of()
        : Map.of(
            ServerSettings.PEER.advertisedAddress().key(),
            network.addNode(nodeId, NodeLayout.getPeerPort(ports.getBasePort(), nodeId)));
  }

  private void sendSignal(String signal, int nodeId) {
    String command = "kill -" + signal + " " + cluster.getNode(nodeId).pid();
    try {
      if (!cluster.isRunning(nodeId)
          || new ProcessBuilder("sh", "-c", command).start().onExit().join().exitValue() != 0) {
        throw new IllegalStateException(
            "cannot send SIG" + signal + " to node " + nodeId + ", which is not running");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.raftgraph.cli.cluster;

import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.client.ClientBuilder;
import io.raftgraph.engine.index.IndexSettings;
import io.raftgraph.engine.metadata.MetadataImage;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.server.config.ConfigFile;
import io.raftgraph.server.config.NodeDirectories;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.security.InitPermit;
import io.raftgraph.storage.file.LocalFileSystem;
import io.raftgraph.storage.file.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * A cluster of one process per node on this machine. Its whole state is in its directory: {@code
 * cluster.json}, and for each node {@code node-ID} with its configuration, log and data.
 */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private final ClientCredentials credentials;
  private volatile NodeProgram program;
  private volatile ClusterFile file;

  private LocalCluster(
      Path directory, ClientCredentials credentials, NodeProgram program, ClusterFile file) {
    try {
      this.directory = Files.createDirectories(directory).toRealPath();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    this.credentials = credentials;
    this.program = program;
    this.file = file;
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(ClusterFile.NAME));
  }

  /** Returns the cluster that was created in {@code directory} earlier. Starts nothing. */
  public static LocalCluster open(Path directory, ClientCredentials credentials) {
    return new LocalCluster(
        directory, credentials, NodeProgram.DEFAULT, ClusterFile.read(directory));
  }

  /** Starts a new cluster, and returns when every shard has a leader and all its replicas. */
  public static LocalCluster create(Path directory, ClusterOptions options) {
    if (exists(directory)) {
      throw new CommandException(directory + " already holds a cluster");
    }
    LocalCluster cluster =
        new LocalCluster(
            directory,
            options.credentials,
            options.program,
            new ClusterFile(
                ClusterFile.VERSION,
                List.of(),
                options.basePort,
                options.isDetached,
                NodeLayout.createJvmOptions(options)));
    String clusterName =
        "local-" + HexFormat.of().toHexDigits(cluster.directory.toString().hashCode());
    for (int id = 1; id <= options.nodeCount; id++) {
      cluster.configureNode(
          id,
          NodeLayout.createSettings(options, clusterName, id),
          options.cpuListByNode.getOrDefault(id, ""));
    }
    if (!options.isDetached) {
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> cluster.sendKill(cluster.getNodeIds())));
    }
    try {
      cluster.initialize(options);
      return cluster;
    } catch (RuntimeException e) {
      cluster.killNodes(cluster.getNodeIds());
      // Without the file, the corrected command creates the cluster instead of restarting it.
      directory.resolve(ClusterFile.NAME).toFile().delete();
      throw e;
    }
  }

  public Path getDirectory() {
    return directory;
  }

  public List<LocalNode> getNodes() {
    return file.nodes();
  }

  public List<Integer> getNodeIds() {
    return getNodes().stream().map(LocalNode::id).toList();
  }

  public LocalNode getNode(int nodeId) {
    return getNodes().stream()
        .filter(node -> node.id() == nodeId)
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    "there is no node " + nodeId + "; the nodes are " + getNodeIds()));
  }

  public List<String> getGrpcAddresses() {
    return getNodes().stream().map(LocalNode::grpcAddress).toList();
  }

  public Path getLogFile(int nodeId) {
    return getProcess(nodeId).getLogFile();
  }

  public Path getConfigFile(int nodeId) {
    return getProcess(nodeId).getConfigFile();
  }

  public boolean isRunning(int nodeId) {
    return getProcess(nodeId).findHandle().isPresent();
  }

  /** Throws an exception with the end of its log unless {@code nodeId} is running. */
  public void requireRunning(int nodeId) {
    getProcess(nodeId).requireRunning();
  }

  public ClientCredentials getCredentials() {
    return credentials;
  }

  public ClientBuilder createClientBuilder() {
    return credentials.createClientBuilder(getGrpcAddresses());
  }

  /** Starts those of {@code nodeIds} that are stopped, and returns when all of them answer. */
  public void startNodes(Collection<Integer> nodeIds) {
    launchNodes(nodeIds);
    for (int id : nodeIds) {
      awaitNode(
          id,
          "answer",
          (client, address) ->
              ClusterReadiness.isEngineStarted(client, address)
                  || (!isClusterMapAvailable() && ClusterReadiness.isListening(client, address)));
    }
  }

  /** Returns whether a running node has the cluster map, without which an empty node waits. */
  boolean isClusterMapAvailable() {
    return getNodes().stream()
        .anyMatch(
            node ->
                isRunning(node.id())
                    // LocalFileSystem would create a missing directory without the node's
                    // permissions.
                    && Files.isDirectory(Path.of(node.dataDirectory()))
                    && MetadataImage.load(
                            new LocalFileSystem(Path.of(node.dataDirectory())), node.id())
                        .isPresent());
  }

  /** Starts the processes of those of {@code nodeIds} that are stopped, and does not wait. */
  public synchronized void launchNodes(Collection<Integer> nodeIds) {
    ClusterLock.runLocked(
        directory,
        () -> {
          if (exists(directory)) {
            ClusterFile.read(directory).nodes().forEach(this::adoptProcess);
          }
          launchStoppedNodes(nodeIds);
        });
  }

  /** Another command may have started or added the node since this one read the file. */
  private void adoptProcess(LocalNode stored) {
    file =
        file.withNode(
            getNodeIds().contains(stored.id())
                ? getNode(stored.id()).withPid(stored.pid())
                : stored);
  }

  private void launchStoppedNodes(Collection<Integer> nodeIds) {
    List<Integer> stoppedIds = nodeIds.stream().distinct().filter(id -> !isRunning(id)).toList();
    for (int id : stoppedIds) {
      assignBoltAddress(id);
      // Keeps cluster.json current if the directory was moved or the configuration edited.
      registerNode(id, ConfigFile.read(getConfigFile(id)), getNode(id).cpuList());
      getProcess(id).awaitExit();
      NodeLayout.requireFreePorts(file.basePort(), id);
    }
    try {
      for (int id : stoppedIds) {
        file = file.withNode(getNode(id).withPid(getProcess(id).start(file, program)));
        file.write(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Earlier releases wrote no Bolt setting, and refuse one. */
  private void assignBoltAddress(int nodeId) {
    String key = ServerSettings.BOLT.listenAddress().key();
    if (program.home() == null && !ConfigFile.read(getConfigFile(nodeId)).containsKey(key)) {
      List<String> assigned = getNodes().stream().map(LocalNode::boltAddress).toList();
      updateSettings(
          nodeId, Map.of(key, NodeLayout.findBoltAddress(file.basePort(), nodeId, assigned)));
    }
  }

  /** Sends SIGKILL to all of {@code nodeIds}, and waits until they have ended. */
  public void killNodes(Collection<Integer> nodeIds) {
    sendKill(nodeIds);
    if (!nodeIds.stream().map(this::getProcess).allMatch(NodeProcess::awaitExit)) {
      throw new CommandException(
          "the data directory of one of the nodes " + nodeIds + " is still locked after SIGKILL");
    }
  }

  /** Sends SIGTERM to all of {@code nodeIds}, and SIGKILL to those that do not end in time. */
  public void stopNodes(Collection<Integer> nodeIds) {
    List<NodeProcess> processes = nodeIds.stream().map(this::getProcess).toList();
    processes.forEach(process -> process.findHandle().ifPresent(ProcessHandle::destroy));
    if (!processes.stream().allMatch(NodeProcess::awaitExit)) {
      killNodes(nodeIds);
    }
  }

  public void stop() {
    stopNodes(getNodeIds());
  }

  /** Kills all nodes and deletes their data and witnesses. Configurations and logs stay. */
  public void destroy() {
    killNodes(getNodeIds());
    for (LocalNode node : getNodes()) {
      Directories.deleteTree(
          NodeDirectories.getDefaultWitnessDirectory(Path.of(node.dataDirectory())));
      Directories.deleteTree(Path.of(node.dataDirectory()));
    }
  }

  /**
   * Starts a node with the next id and an empty disk. It joins once an administrator has added it
   * to the cluster map. Its settings are those of node 1, without an index, and {@code overrides}.
   */
  public synchronized LocalNode launchSpareNode(String rack, Map<String, String> overrides) {
    int id = getNodes().size() + 1;
    Map<String, String> settings = ConfigFile.read(getConfigFile(1));
    settings.remove(IndexSettings.IS_INDEX_NODE.key());
    settings.remove(IndexSettings.HOLDS_REPLICAS.key());
    settings.remove(ServerSettings.BOLT.listenAddress().key());
    settings.putAll(NodeLayout.createIdentitySettings(file.basePort(), id, rack));
    settings.putAll(overrides);
    configureNode(id, settings, "");
    launchNodes(List.of(id));
    awaitNode(id, "listen", ClusterReadiness::isListening);
    return getNode(id);
  }

  /** Changes what the nodes run from their next start on. */
  public void setProgram(NodeProgram program) {
    this.program = program;
  }

  /** Changes settings of a node from its next start on. */
  public void updateSettings(int nodeId, Map<String, String> changes) {
    Map<String, String> settings = ConfigFile.read(getConfigFile(nodeId));
    settings.putAll(changes);
    configureNode(nodeId, settings, getNode(nodeId).cpuList());
  }

  /**
   * Runs a {@code raftgraph} command of the nodes' program on this cluster, and returns its output.
   */
  public String runCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--address=" + String.join(",", getGrpcAddresses()));
    return program.runCommand(credentials, command);
  }

  /** Waits until every shard has a leader and all its replicas. */
  public void awaitComplete() {
    int nodeId = getNodeIds().stream().filter(this::isRunning).findFirst().orElse(1);
    awaitNode(
        nodeId,
        "report a leader and all replicas for every shard",
        ClusterReadiness::isClusterComplete);
  }

  String toJson() {
    return file.toJson();
  }

  private void sendKill(Collection<Integer> nodeIds) {
    nodeIds.forEach(id -> getProcess(id).findHandle().ifPresent(ProcessHandle::destroyForcibly));
  }

  private void initialize(ClusterOptions options) {
    getNodes().forEach(node -> new InitPermit(Path.of(node.dataDirectory())).grant());
    launchNodes(getNodeIds());
    getNodeIds().forEach(id -> awaitNode(id, "listen", ClusterReadiness::isListening));
    if (options.isEmpty) {
      return;
    }
    int replicaCount =
        options.replicaCount.orElse(
            Math.min(ClusterOptions.DEFAULT_REPLICA_COUNT, options.nodeCount));
    if (program.home() == null) {
      ClusterInitializer.createCluster(
          createClientBuilder().setTimeout(CALL_TIMEOUT),
          getGrpcAddresses(),
          options.shardCount,
          replicaCount);
    } else {
      // The requests that create a cluster differ between releases.
      runCommand("admin", "init", "--shards=" + options.shardCount, "--replicas=" + replicaCount);
    }
    awaitNode(
        1,
        "report a complete cluster",
        (client, address) -> {
          getNodeIds().forEach(id -> getProcess(id).requireRunning());
          return ClusterReadiness.isClusterComplete(client, address);
        });
  }

  /** Validates {@code settings}, and writes them as the configuration of {@code nodeId}. */
  private synchronized void configureNode(
      int nodeId, Map<String, String> settings, String cpuList) {
    registerNode(nodeId, settings, cpuList);
    try {
      PrivateFiles.createDirectories(NodeProcess.getNodeDirectory(directory, nodeId));
      ConfigFile.write(getConfigFile(nodeId), settings);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void registerNode(int nodeId, Map<String, String> settings, String cpuList) {
    Path nodeDirectory = NodeProcess.getNodeDirectory(directory, nodeId);
    ServerConfig config = ServerConfig.create(settings, nodeDirectory, false);
    NodeInfo info = config.createNodeInfo();
    long pid = getNodeIds().contains(nodeId) ? getNode(nodeId).pid() : 0;
    file =
        file.withNode(
            new LocalNode(
                nodeId,
                info.getRack(),
                pid,
                info.getGrpcAddress(),
                info.getHttpAddress(),
                config.getBoltAddress(),
                info.getPeerAddress(),
                config.getDataDirectory().toString(),
                cpuList));
  }

  private void awaitNode(
      int nodeId, String expectation, BiPredicate<ClientBuilder, String> condition) {
    ClientBuilder client = createClientBuilder();
    boolean isMet =
        Polling.waitUntil(
            START_TIMEOUT,
            () -> {
              getProcess(nodeId).requireRunning();
              return condition.test(client, getNode(nodeId).grpcAddress());
            });
    if (!isMet) {
      throw new CommandException(
          "node %d did not %s within %d s; see %s"
              .formatted(nodeId, expectation, START_TIMEOUT.toSeconds(), getLogFile(nodeId)));
    }
  }

  private NodeProcess getProcess(int nodeId) {
    return new NodeProcess(directory, getNode(nodeId));
  }
}

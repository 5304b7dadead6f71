package io.raftgraph.testing.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.raftgraph.client.Elements;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.graph.store.GraphView;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A simulated cluster of three nodes without random faults, whose calls advance time until they
 * return.
 */
public final class BlockingCluster implements AutoCloseable {
  public static final int NODE_COUNT = 3;
  public static final int SHARD_COUNT = 5;

  private static final long STEP_NS = 100 * Scheduler.MICROSECOND_NS;
  private static final long TIMEOUT_NS = 60 * Scheduler.SECOND_NS;

  private record FutureContext(CompletableFuture<byte[]> future, boolean isRackLocal)
      implements RequestContext {
    @Override
    public String getPrincipal() {
      return "";
    }

    @Override
    public boolean isCancelled() {
      return future.isCancelled();
    }

    @Override
    public void respond(byte[] encodedResponse, int offset, int length) {
      byte[] response = Arrays.copyOfRange(encodedResponse, offset, offset + length);
      assertThat(future.complete(response)).as("the request is pending and not cancelled").isTrue();
    }

    @Override
    public void fail(ErrorDetail error) {
      assertThat(future.completeExceptionally(new RaftGraphException(error)) || isCancelled())
          .as("the request is completed once")
          .isTrue();
    }
  }

  private final Scheduler scheduler;
  final SimulatedCluster cluster;
  private final Map<Integer, Object> removedDictionaries = new HashMap<>();
  private final List<Runnable> linkRepairs = new ArrayList<>();

  public BlockingCluster(long seed, Map<String, String> settings) {
    this(seed, NODE_COUNT, settings);
  }

  public BlockingCluster(long seed, int replicaCount, Map<String, String> settings) {
    this(seed, NODE_COUNT, replicaCount, settings);
  }

  public BlockingCluster(long seed, int nodeCount, int replicaCount, Map<String, String> settings) {
    this(seed, nodeCount, SHARD_COUNT, replicaCount, settings);
  }

  /** The methods that use {@link #SHARD_COUNT} do not work with another {@code shardCount}. */
  BlockingCluster(
      long seed, int nodeCount, int shardCount, int replicaCount, Map<String, String> settings) {
    this(seed, nodeCount, shardCount, replicaCount, settings, FeatureRange.SUPPORTED.max());
  }

  private BlockingCluster(
      long seed,
      int nodeCount,
      int shardCount,
      int replicaCount,
      Map<String, String> settings,
      int featureLevel) {
    scheduler = new Scheduler(new SplittableRandom(seed));
    Profile profile =
        new Profile(
            nodeCount, shardCount, replicaCount, 0, 0, STEP_NS, STEP_NS, 0, List.of(), settings);
    cluster =
        new SimulatedCluster(
            scheduler,
            profile,
            new Coverage(),
            (created, nodes) -> created.createMap(nodes, featureLevel));
    runUntil(() -> IntStream.range(0, shardCount).allMatch(shard -> findLeader(shard).isPresent()));
  }

  /** Starts a cluster at the lowest feature level, as after an upgrade. */
  public static BlockingCluster startUnfinalized(long seed, int replicaCount) {
    return new BlockingCluster(
        seed, NODE_COUNT, SHARD_COUNT, replicaCount, Map.of(), FeatureRange.SUPPORTED.min());
  }

  /** Returns a vertex of {@code shard} with {@code label}. */
  public static VertexId findVertex(String label, int shard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> Elements.createVertexId(label, "v" + index))
        .filter(vertex -> ShardRouting.getShard(vertex, SHARD_COUNT) == shard)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the node that leads {@code shard} in the highest term. */
  public Optional<Integer> findLeader(int shard) {
    return getLeaders(shard)
        .max(Comparator.comparingLong(Replica::getTerm))
        .map(replica -> replica.getLoop().getNodeId());
  }

  /** Returns the number of replicas that consider themselves the leader of {@code shard}. */
  public long countLeaders(int shard) {
    return getLeaders(shard).count();
  }

  /** Drops all messages between {@code nodeId} and the other nodes. */
  public void isolateNode(int nodeId) {
    linkRepairs.add(cluster.network.isolateMachine(cluster.getMachine(nodeId)));
  }

  /**
   * Runs {@code admin force-leader} on {@code nodeId}, and returns its plan once the lost groups
   * have leaders.
   */
  @CanIgnoreReturnValue
  public RecoveryPlan forceLeader(int nodeId) {
    return ScriptedShard.forceLeader(cluster, cluster.getMachine(nodeId));
  }

  void confirmDisk(int nodeId) {
    ScriptedShard.confirmDisk(cluster, cluster.getMachine(nodeId));
  }

  /** Restarts {@code nodeIds} with empty disks, and waits until all replicas have caught up. */
  public void wipeNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      ScriptedShard.wipeNode(cluster, cluster.getMachine(nodeId));
    }
    runUntil(() -> Convergence.findUnmetConditions(cluster).isEmpty());
  }

  /** Returns the committed changes of the latest history of {@code shard}. */
  public List<Change> getChanges(int shard) {
    return cluster.observer.getEntries(shard).stream()
        .flatMap(entry -> CommitObserver.decodeChanges(entry).stream())
        .toList();
  }

  /** Kills the process of {@code nodeId}, and waits until the next one has opened its replicas. */
  public void restartNode(int nodeId) {
    Machine machine = cluster.getMachine(nodeId);
    cluster.crashNode(machine, 0);
    runUntil(
        () ->
            IntStream.range(0, SHARD_COUNT)
                .allMatch(
                    shard ->
                        machine.process != null && machine.process.findReplica(shard) != null));
  }

  RecordingSubscriber subscribe(int nodeId, SubscribeRequest.Builder request) {
    return new RecordingSubscriber(cluster.getMachine(nodeId), request);
  }

  public void healNetwork() {
    linkRepairs.forEach(Runnable::run);
    linkRepairs.clear();
  }

  public Replica getReplica(int nodeId, int shard) {
    return requireNonNull(requireNonNull(cluster.getMachine(nodeId).process).findReplica(shard));
  }

  /** Returns the paths of the files, in any node's data directory, that contain {@code text}. */
  public List<String> findFilesContaining(String text) {
    return cluster.getMachines().stream()
        .flatMap(machine -> findFilesContaining(machine.disk, "", text))
        .toList();
  }

  private static Stream<String> findFilesContaining(FileSystem disk, String path, String text) {
    List<String> names = disk.list(path);
    if (!names.isEmpty()) {
      return names.stream()
          .flatMap(
              name -> findFilesContaining(disk, path.isEmpty() ? name : path + "/" + name, text));
    }
    try (StorageFile file = disk.open(path, FileSystem.OpenMode.READ)) {
      String content = ISO_8859_1.decode(file.readBuffer(0, (int) file.getSize())).toString();
      return content.contains(text) ? Stream.of(path) : Stream.empty();
    }
  }

  /** Makes the other nodes replace {@code nodeId} as a leader at once, without its knowledge. */
  public void resetConnections(int nodeId) {
    cluster.network.resetConnections(cluster.getMachine(nodeId));
  }

  public long getTrueTimeMs() {
    return scheduler.getTrueTimeMs();
  }

  /** Sets by how much the wall clock of {@code nodeId} is ahead. */
  public void setClockError(int nodeId, Duration error) {
    cluster.getMachine(nodeId).wallClockOffsetMs = error.toMillis();
  }

  public void setNetworkDelay(int nodeId, Duration delay) {
    cluster.getMachine(nodeId).extraNetworkDelayNs = delay.toNanos();
  }

  public void pauseNode(int nodeId, Duration duration) {
    requireNonNull(cluster.getMachine(nodeId).process).pause(duration.toNanos());
  }

  /** Runs for {@code duration} while {@code nodeId} and its clocks are stopped. */
  public void suspendMachine(int nodeId, Duration duration) {
    beginSuspension(nodeId, duration, true);
    runFor(duration);
  }

  /** Stops {@code nodeId} and its monotonic clock for the next {@code duration}. */
  public void beginSuspension(int nodeId, Duration duration, boolean stopsWallClock) {
    Machine machine = cluster.getMachine(nodeId);
    pauseNode(nodeId, duration);
    requireNonNull(machine.process).advanceClock(-duration.toNanos());
    machine.wallClockOffsetMs -= stopsWallClock ? duration.toMillis() : 0;
  }

  public void crashNode(int nodeId, Duration downtime) {
    cluster.crashNode(cluster.getMachine(nodeId), downtime.toNanos());
  }

  /**
   * Removes the label dictionary of each replica of {@code shard}, so that its reads throw, or puts
   * it back.
   */
  public void swapDictionaries(int shard) {
    try {
      Field labels = GraphView.class.getDeclaredField("labels");
      labels.setAccessible(true);
      for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
        GraphView graph = getReplica(nodeId, shard).getState().getGraph();
        labels.set(graph, removedDictionaries.put(nodeId, labels.get(graph)));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("GraphView.labels is not accessible", e);
    }
  }

  public void stallWalSyncs(int nodeId, boolean isStalled) {
    cluster.getMachine(nodeId).stallsWalSyncs = isStalled;
  }

  /** Sets whether the background tasks of all nodes, such as segment writes, wait. */
  public void stallBackgroundTasks(boolean isStalled) {
    cluster.getMachines().forEach(machine -> machine.stallsBackgroundTasks = isStalled);
  }

  /** Sets whether the running nodes favor throughput over latency. */
  public void setBusy(boolean isBusy) {
    cluster.getProcesses().forEach(process -> process.isBusy = isBusy);
  }

  /** Runs {@code tasks} as concurrent clients, whose blocking calls overlap in simulated time. */
  public void runConcurrently(List<Runnable> tasks) {
    Coroutines.runAll(tasks, this::runUntil);
  }

  public void runFor(Duration duration) {
    long endNs = scheduler.getNowNs() + duration.toNanos();
    if (!Coroutines.tryYieldUntil(() -> scheduler.getNowNs() >= endNs)) {
      scheduler.runFor(duration.toNanos());
    }
  }

  public void runUntil(BooleanSupplier condition) {
    if (Coroutines.tryYieldUntil(condition)) {
      return;
    }
    for (long deadlineNs = scheduler.getNowNs() + TIMEOUT_NS;
        !condition.getAsBoolean();
        scheduler.runFor(STEP_NS)) {
      assertThat(scheduler.getNowNs()).as("simulated time").isLessThan(deadlineNs);
    }
  }

  /** Starts {@code request} on {@code nodeId}. Cancelling the future cancels the request. */
  public CompletableFuture<byte[]> send(int nodeId, MessageLite request) {
    return send(nodeId, request, false);
  }

  public CompletableFuture<byte[]> send(int nodeId, MessageLite request, boolean isRackLocal) {
    return send(cluster.getMachine(nodeId), request, isRackLocal);
  }

  static CompletableFuture<byte[]> send(Machine machine, MessageLite request, boolean isRackLocal) {
    FutureContext context = new FutureContext(new CompletableFuture<>(), isRackLocal);
    SimulatedProcess process = requireNonNull(machine.process);
    EngineLoop loop = process.getLoops().getLast();
    process.runOnLoop(loop, () -> loop.getEndpoints().handle(request, context));
    return context.future();
  }

  /**
   * Starts {@code request} on the loop of {@code shard}, in a cycle that has run for {@code stall}.
   */
  public CompletableFuture<byte[]> sendAfterStall(
      int nodeId, int shard, Duration stall, MessageLite request) {
    FutureContext context = new FutureContext(new CompletableFuture<>(), false);
    SimulatedProcess process = requireNonNull(cluster.getMachine(nodeId).process);
    EngineLoop loop = process.getEngine().getNode().getShardLoop(shard);
    loop.execute(
        () -> {
          process.advanceClock(stall.toNanos());
          loop.getEndpoints().handle(request, context);
        });
    return context.future();
  }

  /** Returns the response of {@code nodeId}, or throws its {@link RaftGraphException}. */
  public <T> T call(int nodeId, MessageLite request, Parser<T> parser) {
    CompletableFuture<byte[]> response = send(nodeId, request);
    runUntil(response::isDone);
    return parseResponse(response, parser);
  }

  static <T> T parseResponse(CompletableFuture<byte[]> response, Parser<T> parser) {
    if (response.isCompletedExceptionally()) {
      throw (RaftGraphException) response.exceptionNow();
    }
    return ClientConnection.parseMessage(parser, response.resultNow());
  }

  /** Calls a random node that runs. */
  public <T> T call(MessageLite request, Parser<T> parser) {
    List<Machine> machines =
        cluster.getMachines().stream()
            .limit(NODE_COUNT)
            .filter(machine -> machine.process != null)
            .toList();
    return call(
        machines.get(scheduler.getRandom().nextInt(machines.size())).nodeId, request, parser);
  }

  public WriteResponse write(List<Mutation> mutations) {
    return call(
        WriteRequest.newBuilder().addAllMutations(mutations).build(), WriteResponse.parser());
  }

  public GetResponse get(GetRequest request) {
    return call(request, GetResponse.parser());
  }

  public TraverseResponse traverse(TraverseRequest request) {
    return call(request, TraverseResponse.parser());
  }

  @Override
  public void close() {
    cluster.close();
  }

  private Stream<Replica> getLeaders(int shard) {
    return cluster.getProcesses().stream()
        .flatMap(process -> Stream.ofNullable(process.findReplica(shard)))
        .filter(Replica::isLeader);
  }
}

package io.raftgraph.testing.process;

import com.google.protobuf.Message;
import io.raftgraph.cli.cluster.Polling;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.history.History;
import io.raftgraph.testing.history.HistoryChecker;
import io.raftgraph.testing.history.Operation;
import io.raftgraph.testing.history.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs writes, leader and follower reads and consumers against an empty cluster, records them, and
 * checks the record against the promises.
 */
public final class CheckedLoad implements AutoCloseable {
  private static final int CLIENT_THREAD_COUNT = 12;
  private static final int VERTEX_COUNT = 24;
  private static final int REQUEST_TIMEOUT_MS = 5000;

  /** Bounds the size of the history. */
  private static final long MAX_REQUEST_GAP_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int PROGRESS_WRITE_COUNT = 200;

  private final RaftGraphClient client;
  private final History history = new History(System::nanoTime);
  private final Workload workload;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<CompletableFuture<?>> requestTasks = new ArrayList<>();
  private final List<CompletableFuture<?>> streamTasks = new ArrayList<>();
  private final List<StreamRecorder> recorders = new ArrayList<>();
  private final AtomicLongArray savedWritesByShard;
  private final List<List<Change>> consumedChanges;
  private final ChangeConsumer consumer;
  private volatile boolean isRequesting = true;
  private volatile boolean isStreaming = true;

  public CheckedLoad(TestCluster cluster, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    client = cluster.getClient();
    workload = new Workload(random.split(), VERTEX_COUNT, REQUEST_TIMEOUT_MS);
    savedWritesByShard = new AtomicLongArray(client.getTopology().getShardCount());
    consumedChanges = createShardLists();
    consumer = startConsumer(true, consumedChanges);
    for (int shard = 0; shard < savedWritesByShard.length(); shard++) {
      recorders.add(new StreamRecorder(client, history, shard, random.split()));
      streamTasks.add(repeatWhile(() -> isStreaming, recorders.getLast()::runSubscription));
    }
    for (int thread = 0; thread < CLIENT_THREAD_COUNT; thread++) {
      SplittableRandom threadRandom = random.split();
      requestTasks.add(repeatWhile(() -> isRequesting, () -> sendRandomRequest(threadRandom)));
    }
  }

  /** Waits until every shard, and the cluster as a whole, has saved further writes. */
  public void awaitProgress() {
    long[] startCounts =
        IntStream.range(0, savedWritesByShard.length())
            .mapToLong(savedWritesByShard::get)
            .toArray();
    waitUntil(
        "every shard saves writes",
        () -> {
          var increases =
              IntStream.range(0, startCounts.length)
                  .mapToLong(shard -> savedWritesByShard.get(shard) - startCounts[shard])
                  .summaryStatistics();
          return increases.getMin() > 0 && increases.getSum() >= PROGRESS_WRITE_COUNT;
        });
  }

  /** Returns the completed operations that failed for a reason other than their condition. */
  public List<Operation> getFailedOperations() {
    return history.getOperations().stream()
        .filter(
            operation ->
                operation.endNs() != Long.MAX_VALUE
                    && operation.result() instanceof ErrorDetail
                    && !operation.hasFailedWith(ErrorCode.CONDITION_FAILED))
        .toList();
  }

  /**
   * Stops the load on a healed cluster, checks the history, and returns its number of operations.
   *
   * @throws PromiseViolation if the history breaks a promise
   */
  public int stopAndCheck() {
    isRequesting = false;
    requestTasks.forEach(CompletableFuture::join);
    // A retry is answered only once both halves of its edges are saved.
    history.getOperations().stream()
        .filter(Operation::isAmbiguous)
        .map(Operation::request)
        .distinct()
        .forEach(this::sendUntilAnswered);
    workload.createWritesOfAllVertices().forEach(this::sendUntilAnswered);
    workload.createReadsOfAllElements(Consistency.LEADER).forEach(this::sendUntilAnswered);
    List<List<Change>> changes = createShardLists();
    try (ChangeConsumer reader = startConsumer(false, changes)) {
      reader.getCompletion().orTimeout(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }
    waitUntil(
        "all consumers reach the end",
        () ->
            recorders.stream()
                .allMatch(
                    recorder ->
                        Math.min(
                                recorder.getLastSequence(),
                                consumedChanges.get(recorder.getShard()).size())
                            >= changes.get(recorder.getShard()).size()));
    isStreaming = false;
    streamTasks.forEach(CompletableFuture::join);
    HistoryChecker.checkHistory(history, changes);
    if (!consumedChanges.equals(changes)) {
      throw new AssertionError("the Java consumer did not receive exactly the committed changes");
    }
    return history.getOperations().size();
  }

  @Override
  public void close() {
    isRequesting = false;
    isStreaming = false;
    consumer.close();
    threads.close();
  }

  private void sendRandomRequest(RandomGenerator random) {
    LockSupport.parkNanos(random.nextLong(MAX_REQUEST_GAP_NS));
    Operation operation = sendRequest(workload.createRequest());
    if (operation.isAmbiguous() || random.nextInt(20) == 0) {
      sendRequest(operation.request());
    }
  }

  private void sendUntilAnswered(Message request) {
    waitUntil(
        "a healed cluster answers",
        () -> {
          Operation operation = sendRequest(request);
          return !(operation.result() instanceof ErrorDetail error)
              || !(operation.isAmbiguous() || Errors.isTransient(error.getCode()));
        });
  }

  private Operation sendRequest(Message request) {
    int operationId = history.beginOperation(request);
    Message result;
    try {
      result =
          switch (request) {
            case WriteRequest write -> client.write(write);
            case GetRequest get -> client.get(get);
            default -> client.traverse((TraverseRequest) request);
          };
    } catch (RaftGraphException e) {
      result = e.getDetail();
    }
    Operation operation = history.completeOperation(operationId, result);
    workload.observeOperation(operation);
    if (result instanceof WriteResponse response) {
      savedWritesByShard.incrementAndGet(response.getResults(0).getShard());
    }
    return operation;
  }

  private ChangeConsumer startConsumer(boolean follow, List<List<Change>> changesByShard) {
    return ChangeConsumer.newBuilder(client)
        .setStart(StartPosition.earliest())
        .setFollow(follow)
        .start(event -> changesByShard.get(event.getShard()).add(event.getChange()));
  }

  private List<List<Change>> createShardLists() {
    return Stream.generate(() -> Collections.synchronizedList(new ArrayList<Change>()))
        .limit(savedWritesByShard.length())
        .toList();
  }

  private CompletableFuture<?> repeatWhile(BooleanSupplier condition, Runnable step) {
    return CompletableFuture.runAsync(
        () -> {
          while (condition.getAsBoolean()) {
            step.run();
          }
        },
        threads);
  }

  private static void waitUntil(String description, BooleanSupplier condition) {
    if (!Polling.waitUntil(TestCluster.TIMEOUT, condition)) {
      throw new AssertionError("timed out waiting until " + description);
    }
  }
}

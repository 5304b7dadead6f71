package io.raftgraph.bench.demo;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Mutation;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Sends ordinary transfers in the background until it is closed. They form no cycle. */
final class TransferTraffic implements AutoCloseable {
  static final int TRANSFERS_PER_SECOND = 200;
  private static final int ACCOUNT_COUNT = 1000;

  private final RaftGraphClient client;
  private final DeliveryAudit audit;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Queue<CompletableFuture<Void>> writes = new ConcurrentLinkedQueue<>();
  private final AtomicLong transferCount = new AtomicLong();

  TransferTraffic(RaftGraphClient client, DeliveryAudit audit) {
    this.client = client;
    this.audit = audit;
    timer.scheduleAtFixedRate(
        () -> sendMutation(TransferTraffic::createOrdinaryTransfer),
        0,
        1000 / TRANSFERS_PER_SECOND,
        TimeUnit.MILLISECONDS);
  }

  /** Returns a random transfer from a customer to one with a higher number. */
  static Mutation createOrdinaryTransfer(String key) {
    RandomGenerator random = ThreadLocalRandom.current();
    int source = random.nextInt(ACCOUNT_COUNT - 1);
    int target = random.nextInt(source + 1, ACCOUNT_COUNT);
    return createTransfer(
        "customer-" + source,
        "customer-" + target,
        key,
        random.nextInt(1, 1000),
        System.currentTimeMillis());
  }

  CompletableFuture<Void> sendTransfer(
      String source, String target, long amount, long timestampMs) {
    return sendMutation(key -> createTransfer(source, target, key, amount, timestampMs));
  }

  /** Stops sending, waits for the outstanding writes, and returns how many writes failed. */
  long stopAndCountFailures() {
    close();
    return writes.stream()
        .filter(write -> write.handle((_, failure) -> failure != null).join())
        .count();
  }

  @Override
  public void close() {
    timer.close();
  }

  private CompletableFuture<Void> sendMutation(Function<String, Mutation> createMutation) {
    String key = "transfer-" + transferCount.incrementAndGet();
    CompletableFuture<Void> write =
        client
            .writeAsync(createMutation.apply(key))
            .thenRun(() -> audit.recordAcknowledgement(key));
    writes.add(write);
    return write;
  }

  private static Mutation createTransfer(
      String source, String target, String key, long amount, long timestampMs) {
    return Mutations.putEdge(
        Elements.createVertexId("account", source),
        "transfer",
        Elements.createVertexId("account", target),
        key,
        timestampMs,
        Map.of("amount", amount));
  }
}

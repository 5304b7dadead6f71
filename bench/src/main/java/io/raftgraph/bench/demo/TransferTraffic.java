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
        this::sendOrdinaryTransfer, 0, 1000 / TRANSFERS_PER_SECOND, TimeUnit.MILLISECONDS);
  }

  CompletableFuture<Void> sendTransfer(
      String source, String target, long amount, long timestampMs) {
    String key = "transfer-" + transferCount.incrementAndGet();
    Mutation mutation =
        Mutations.putEdge(
            Elements.createVertexId("account", source),
            "transfer",
            Elements.createVertexId("account", target),
            key,
            timestampMs,
            Map.of("amount", amount));
    CompletableFuture<Void> write =
        client.writeAsync(mutation).thenRun(() -> audit.recordAcknowledgement(key));
    writes.add(write);
    return write;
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

  private void sendOrdinaryTransfer() {
    RandomGenerator random = ThreadLocalRandom.current();
    int source = random.nextInt(ACCOUNT_COUNT - 1);
    int target = random.nextInt(source + 1, ACCOUNT_COUNT);
    sendTransfer(
        "customer-" + source,
        "customer-" + target,
        random.nextInt(1, 1000),
        System.currentTimeMillis());
  }
}

package io.raftgraph.bench.payments;

import io.raftgraph.bench.check.ChangeDecoder;
import io.raftgraph.bench.check.PaymentFinder;
import io.raftgraph.bench.check.StreamHashes;
import io.raftgraph.bench.check.Violations;
import io.raftgraph.bench.check.WriteHistory;
import io.raftgraph.bench.cluster.ClusterStatuses;
import io.raftgraph.bench.load.LatencySeries;
import io.raftgraph.bench.load.Partition;
import io.raftgraph.bench.load.PaymentLoad;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.StartPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The consumers of one run, in sets that each cover all shards. The first set records the changes
 * for the checker, and every other set must receive the same ones in the same order.
 */
final class ConsumerFleet {
  static final Duration DELIVERY_LIMIT = Duration.ofMillis(250);

  /** What one set received of one shard. Written by one thread. */
  private static final class ShardProgress {
    final AtomicLong lastSequence = new AtomicLong();
    long hash;
  }

  private final Schedule schedule;
  private final PaymentLoad load;
  private final WriteHistory history;
  private final Violations violations;
  private final LatencySeries deliveryLatencies;
  private final List<ChangeConsumer> consumers = new ArrayList<>();
  private final List<ShardProgress[]> progressBySet = new ArrayList<>();

  /** Returns when every consumer is positioned at the end of its shards, which must be idle. */
  ConsumerFleet(
      BenchmarkSession session, Schedule schedule, PaymentLoad load, Violations violations)
      throws IOException {
    this.schedule = schedule;
    this.load = load;
    this.violations = violations;
    history = session.getHistory();
    deliveryLatencies = new LatencySeries(schedule, DELIVERY_LIMIT);
    List<RaftGraphClient> clients = session.getConsumerClients();
    long[] startSequences = ClusterStatuses.getLastSequences(session.getAdminClient().getStatus());
    int setSize = session.getOptions().consumersPerSet();
    for (int first = 0; first < clients.size(); first += setSize) {
      startSet(clients.subList(first, first + setSize), startSequences, session.getWorkload());
    }
    try {
      consumers.forEach(consumer -> consumer.getStarted().orTimeout(1, TimeUnit.MINUTES).join());
    } catch (CompletionException failure) {
      consumers.forEach(ChangeConsumer::close);
      throw new IOException("the consumers could not subscribe: " + failure.getCause(), failure);
    }
  }

  LatencySeries getDeliveryLatencies() {
    return deliveryLatencies;
  }

  /** Returns how many changes up to {@code lastSequences} the sets have yet to receive. */
  long countUndeliveredChanges(long[] lastSequences) {
    long count = 0;
    for (ShardProgress[] progress : progressBySet) {
      for (int shard = 0; shard < progress.length; shard++) {
        count += Math.max(0, lastSequences[shard] - progress[shard].lastSequence.get());
      }
    }
    return count;
  }

  /** Stops the consumers and compares the sets. */
  void stopAndCheck() {
    for (ChangeConsumer consumer : consumers) {
      if (consumer.getCompletion().isCompletedExceptionally()) {
        violations.addViolation("a consumer stopped: " + consumer.getCompletion().exceptionNow());
      }
      consumer.close();
    }
    ShardProgress[] recorded = progressBySet.getFirst();
    history.setClusterChangeCount(
        Arrays.stream(recorded).mapToLong(progress -> progress.lastSequence.get()).sum());
    for (ShardProgress[] progress : progressBySet) {
      for (int shard = 0; shard < progress.length; shard++) {
        if (progress[shard].hash != recorded[shard].hash) {
          violations.addViolation("two consumers received different changes of shard " + shard);
        }
      }
    }
  }

  private void startSet(List<RaftGraphClient> clients, long[] startSequences, Workload workload) {
    boolean records = progressBySet.isEmpty();
    ShardProgress[] progress = new ShardProgress[startSequences.length];
    for (int shard = 0; shard < progress.length; shard++) {
      progress[shard] = new ShardProgress();
      progress[shard].lastSequence.set(startSequences[shard]);
    }
    progressBySet.add(progress);
    for (int i = 0; i < Math.min(clients.size(), progress.length); i++) {
      Partition shards = new Partition(i, clients.size());
      ChangeDecoder decoder = records ? new ChangeDecoder(workload) : null;
      PaymentFinder paymentFinder = new PaymentFinder(workload);
      consumers.add(
          ChangeConsumer.newBuilder(clients.get(i))
              .setShards(
                  IntStream.range(0, progress.length).filter(shards::contains).boxed().toList())
              .setStart(StartPosition.latest())
              .setHandlerExecutor(Runnable::run)
              .start(
                  event ->
                      handleChange(event, decoder, paymentFinder, progress[event.getShard()])));
    }
  }

  /** {@code decoder} is null unless the set records its changes. */
  private void handleChange(
      ChangeEvent event,
      @Nullable ChangeDecoder decoder,
      PaymentFinder paymentFinder,
      ShardProgress progress) {
    long nowNs = schedule.getElapsedNs();
    byte[] bytes = event.getEncodedArray();
    int offset = event.getEncodedOffset();
    int length = event.getEncodedLength();
    if (event.getSequence() != progress.lastSequence.get() + 1) {
      violations.addViolation(
          "shard %d delivered sequence %d after %d"
              .formatted(event.getShard(), event.getSequence(), progress.lastSequence.get()));
    }
    int payment;
    if (decoder == null) {
      payment = paymentFinder.findPayment(bytes, offset, length);
    } else {
      decoder.decodeChange(bytes, offset, length);
      payment = decoder.getPayment();
      history.recordChange(decoder, event.getSequence(), Schedule.toTick(nowNs), violations);
    }
    if (load.isOwnPayment(payment)) {
      deliveryLatencies.recordLatency(load.getIntendedNs(payment), nowNs, true);
    }
    progress.hash = StreamHashes.appendChange(progress.hash, event);
    progress.lastSequence.setRelease(event.getSequence());
  }
}

package io.raftgraph.bench.reconnect;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bench.check.StreamHashes;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A consumer of all shards that records what it received, and when, across a restart. Thread-safe.
 */
final class TrackedConsumer implements ChangeHandler {

  private final Map<Integer, String> tokens = new HashMap<>();
  private final long[] lastMessageTimesNs;
  private final long[] hashes;
  private final long[] sequences;
  private @Nullable ChangeConsumer consumer;
  private long maxSilenceNs;

  TrackedConsumer(long[] startSequences) {
    sequences = startSequences.clone();
    hashes = new long[sequences.length];
    lastMessageTimesNs = new long[sequences.length];
  }

  /** Starts from the saved tokens, or at first from the latest change. */
  synchronized ChangeConsumer start(RaftGraphClient client) {
    consumer =
        ChangeConsumer.newBuilder(client)
            .setStart(StartPosition.latest())
            .setTokens(tokens)
            .setHandlerExecutor(Runnable::run)
            .start(this);
    return consumer;
  }

  synchronized ChangeConsumer getConsumer() {
    return requireNonNull(consumer);
  }

  @Override
  public synchronized void onChange(ChangeEvent event) {
    hashes[event.getShard()] = StreamHashes.appendChange(hashes[event.getShard()], event);
    sequences[event.getShard()] = event.getSequence();
  }

  @Override
  public synchronized void onToken(int shard, String token) {
    long nowNs = System.nanoTime();
    tokens.put(shard, token);
    maxSilenceNs = Math.max(maxSilenceNs, nowNs - lastMessageTimesNs[shard]);
    lastMessageTimesNs[shard] = nowNs;
  }

  synchronized void resetSilence() {
    maxSilenceNs = 0;
    Arrays.fill(lastMessageTimesNs, System.nanoTime());
  }

  /** Returns the longest time since {@link #resetSilence} in which a shard sent no message. */
  synchronized long getMaxSilenceNs() {
    return Math.max(
        maxSilenceNs, System.nanoTime() - Arrays.stream(lastMessageTimesNs).min().orElseThrow());
  }

  synchronized boolean hasReached(long[] targetSequences) {
    return IntStream.range(0, sequences.length)
        .allMatch(shard -> sequences[shard] >= targetSequences[shard]);
  }

  /** Returns a hash of each shard's changes in the order of their delivery. */
  synchronized long[] getHashes() {
    return hashes.clone();
  }
}

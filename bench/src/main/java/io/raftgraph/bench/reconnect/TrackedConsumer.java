package io.raftgraph.bench.reconnect;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bench.check.StreamHashes;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A consumer of all shards that records what it received, and when, across a restart. Thread-safe.
 */
final class TrackedConsumer implements ChangeHandler {

  private final Map<Integer, String> tokens = new HashMap<>();
  private final long[] lastMessageTimesNs;
  private final long[] hashes;
  private final List<Change.Operation> operations;
  private @Nullable ChangeConsumer consumer;
  private long maxSilenceNs;

  TrackedConsumer(int shardCount, List<Change.Operation> operations) {
    this.operations = operations;
    hashes = new long[shardCount];
    lastMessageTimesNs = new long[shardCount];
  }

  /** Starts from the saved tokens, or at first from the latest change. */
  synchronized ChangeConsumer start(RaftGraphClient client) {
    consumer =
        ChangeConsumer.newBuilder(client)
            .setStart(StartPosition.latest())
            .setTokens(tokens)
            .setOperations(operations.toArray(Change.Operation[]::new))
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
    return tokens.size() == targetSequences.length
        && tokens.values().stream()
            .map(ResumeToken::decode)
            .allMatch(token -> token.sequence() >= targetSequences[token.shard()]);
  }

  /** Returns a hash of each shard's changes in the order of their delivery. */
  synchronized long[] getHashes() {
    return hashes.clone();
  }
}

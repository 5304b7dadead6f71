package io.raftgraph.bench.reconnect;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bench.check.StreamHashes;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.ConsumerBuilder;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.SnapshotRow;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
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
  private final List<Change.Operation> operations;
  private final Map<Integer, String> snapshotStartTokens = new HashMap<>();
  private boolean resetsExpiredShards;
  private @Nullable ChangeConsumer consumer;
  private long maxSilenceNs;

  TrackedConsumer(int shardCount, List<Change.Operation> operations) {
    this.operations = operations;
    hashes = new long[shardCount];
    lastMessageTimesNs = new long[shardCount];
  }

  /** Makes later starts read a snapshot of each shard whose token has expired. */
  synchronized void enableResets() {
    resetsExpiredShards = true;
  }

  /** Starts from the saved tokens, or at first from the latest change. */
  synchronized ChangeConsumer start(RaftGraphClient client) {
    ConsumerBuilder builder =
        ChangeConsumer.newBuilder(client)
            .setStart(StartPosition.latest())
            .setTokens(tokens)
            .setOperations(operations.toArray(Change.Operation[]::new))
            .setHandlerExecutor(Runnable::run);
    if (resetsExpiredShards) {
      builder.setResetHandler(_ -> {});
    }
    consumer = builder.start(this);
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

  @Override
  public synchronized void onSnapshotBegin(int shard, String token) {
    snapshotStartTokens.put(shard, token);
    tokens.put(shard, token);
  }

  @Override
  public void onSnapshotRow(int shard, SnapshotRow row) {}

  /**
   * Returns whether each shard has passed the start of its snapshot or, if its token had not
   * expired, has reached its target.
   */
  synchronized boolean hasRecovered(long[] targetSequences) {
    return !snapshotStartTokens.isEmpty()
        && IntStream.range(0, targetSequences.length)
            .allMatch(
                shard -> {
                  String token = requireNonNull(tokens.get(shard));
                  return snapshotStartTokens.containsKey(shard)
                      ? !token.equals(snapshotStartTokens.get(shard))
                      : ResumeToken.decode(token).sequence() >= targetSequences[shard];
                });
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

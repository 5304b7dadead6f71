package io.raftgraph.client.stream;

import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The subscriptions of a consumer without a group. */
final class FixedShardSet implements ShardSet {
  /** A random delay separates consumers that start together. It grows with the cost of a start. */
  private static final int START_JITTER_PER_SHARD_MS = 16;

  private static final int MAX_START_JITTER_MS = 1000;

  private final ConsumerContext context;
  private final List<ShardSubscription> subscriptions = new ArrayList<>();

  FixedShardSet(ConsumerContext context, int shardCount) {
    this.context = context;
    ConsumerOptions options = context.options();
    OutputFlusher flusher = new OutputFlusher(context);
    for (int shard : options.listShards(shardCount)) {
      if (shard < 0 || shard >= shardCount) {
        throw new RaftGraphException(
            ErrorCode.INVALID_ARGUMENT,
            "shard " + shard + " does not exist; shards are 0 to " + (shardCount - 1));
      }
      String token = options.tokens().get(shard);
      if (token == null && options.start() == null) {
        throw new RaftGraphException(
            ErrorCode.INVALID_ARGUMENT,
            "shard " + shard + " has no token; a start position is required");
      }
      subscriptions.add(new ShardSubscription(context, flusher, shard, 0, options.start(), token));
    }
  }

  @Override
  public void start(Runnable onStarted, Runnable onEnded) {
    int jitterMs =
        context.options().isFollowing()
            ? Math.min(MAX_START_JITTER_MS, START_JITTER_PER_SHARD_MS * (subscriptions.size() - 1))
            : 0;
    context.schedule(
        ThreadLocalRandom.current().nextInt(jitterMs + 1),
        () -> subscriptions.forEach(ShardSubscription::connect));
    ShardSet.runAfterAll(subscriptions, ShardSubscription::getStarted, onStarted);
    ShardSet.runAfterAll(subscriptions, ShardSubscription::getEnded, onEnded);
  }

  @Override
  public void stop(Runnable onStopped) {
    subscriptions.forEach(ShardSubscription::stop);
    ShardSet.runAfterAll(subscriptions, ShardSubscription::getEnded, onStopped);
  }
}

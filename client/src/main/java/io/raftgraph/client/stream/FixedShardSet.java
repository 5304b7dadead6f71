package io.raftgraph.client.stream;

import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The subscriptions of a consumer without a group. */
final class FixedShardSet implements ShardSet {
  private final List<ShardSubscription> subscriptions = new ArrayList<>();

  FixedShardSet(ConsumerContext context, int shardCount) {
    ConsumerOptions options = context.options();
    Set<Integer> shards = options.shards();
    if (shards == null) {
      shards = new TreeSet<>(options.tokens().keySet());
      IntStream.range(0, shardCount).forEach(shards::add);
    }
    for (int shard : shards) {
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
      subscriptions.add(new ShardSubscription(context, shard, 0, options.start(), token));
    }
  }

  @Override
  public void start(Runnable onStarted, Runnable onEnded) {
    subscriptions.forEach(ShardSubscription::connect);
    ShardSet.runAfterAll(subscriptions, ShardSubscription::getStarted, onStarted);
    ShardSet.runAfterAll(subscriptions, ShardSubscription::getEnded, onEnded);
  }

  @Override
  public void onTick(long nowNs) {
    subscriptions.forEach(subscription -> subscription.checkSilence(nowNs));
  }

  @Override
  public void stop(Runnable onStopped) {
    subscriptions.forEach(ShardSubscription::stop);
    ShardSet.runAfterAll(subscriptions, ShardSubscription::getEnded, onStopped);
  }
}

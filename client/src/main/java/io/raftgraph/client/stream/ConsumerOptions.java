package io.raftgraph.client.stream;

import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What {@link ConsumerBuilder} collected.
 *
 * @param template the fields that all of the consumer's requests share
 * @param shards null for all shards
 * @param retryTimeout null to retry without a limit
 */
record ConsumerOptions(
    SubscribeRequest template,
    @Nullable Set<Integer> shards,
    @Nullable StartPosition start,
    Map<Integer, String> tokens,
    ChangeHandler handler,
    @Nullable ResetHandler resetHandler,
    @Nullable Duration retryTimeout,
    boolean isResumable) {

  boolean isFiltered() {
    return template.getOperationsCount() > 0 || template.getLabelsCount() > 0;
  }

  boolean isFollowing() {
    return !template.hasFollow() || template.getFollow();
  }

  boolean startsAtLatest() {
    return start != null && start.isLatest();
  }

  /** Returns the shards of a consumer without a group. Some may not exist. */
  Set<Integer> listShards(int shardCount) {
    Set<Integer> result = new TreeSet<>(shards != null ? shards : tokens.keySet());
    if (shards == null) {
      IntStream.range(0, shardCount).forEach(result::add);
    }
    return result;
  }

  /**
   * Throws {@code INVALID_ARGUMENT} if a restart would resolve {@code start} again for a shard
   * whose token was not stored.
   */
  void checkTokens(IntSupplier shardCount) {
    if (start != null && start.dependsOnStartTime() && !tokens.isEmpty()) {
      Set<Integer> missingShards = listShards(shardCount.getAsInt());
      missingShards.removeAll(tokens.keySet());
      if (!missingShards.isEmpty()) {
        throw new RaftGraphException(
            ErrorCode.INVALID_ARGUMENT,
            "shards "
                + missingShards
                + " have no token although others have one, so a start at latest or a time could skip their changes; start them at earliest or snapshot, or store a token for every shard before the first run (resolveStartTokens)");
      }
    }
  }

  ConsumerOptions withTokens(Map<Integer, String> newTokens) {
    return new ConsumerOptions(
        template, shards, start, newTokens, handler, resetHandler, retryTimeout, isResumable);
  }

  boolean hasGroup() {
    return !template.getGroup().isEmpty();
  }
}

package io.raftgraph.engine.stream.group;

import io.raftgraph.protocol.v1.DescribeGroupResponse;

/**
 * The lag of one consumer group in its last sample.
 *
 * @param previousLagMs the result of {@link #getLagMs} for the preceding sample, or 0
 */
record GroupLag(DescribeGroupResponse description, long previousLagMs) {
  /** Returns whether the group has members, and a lag above {@code limitMs} that is growing. */
  boolean isFallingBehind(long limitMs) {
    return description.getMembersCount() > 0 && getLagMs() > Math.max(previousLagMs, limitMs);
  }

  long getLagMs() {
    return description.getShardsList().stream()
        .mapToLong(DescribeGroupResponse.Shard::getLagMs)
        .max()
        .orElse(0);
  }

  /** Returns infinity if a token has expired, because its first change can no longer be read. */
  double getLagSeconds() {
    return hasExpiredToken() ? Double.POSITIVE_INFINITY : getLagMs() / 1000.0;
  }

  boolean hasExpiredToken() {
    return description.getShardsList().stream().anyMatch(DescribeGroupResponse.Shard::getExpired);
  }

  long getLagChanges() {
    return description.getShardsList().stream()
        .mapToLong(DescribeGroupResponse.Shard::getLagChanges)
        .sum();
  }

  /** Returns the time until the first token expires; infinite if no shard lags. */
  double getExpirySeconds() {
    return description.getShardsList().stream()
        .filter(shard -> shard.getLagChanges() > 0 || shard.getExpired())
        .mapToDouble(shard -> shard.getExpiresInMs() / 1000.0)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }
}

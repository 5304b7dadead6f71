package io.raftgraph.engine.stream;

import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Compares consecutive descriptions of one consumer group, to find stalled members and growing lag.
 */
final class GroupProgress {
  /** A shard that has had unacknowledged work at {@code token} since {@code startNs}. */
  private record Wait(String owner, long epoch, String token, long startNs) {}

  private final long timeoutNs;
  private final Map<Integer, Wait> waitsByShard = new TreeMap<>();
  private final Map<String, Long> acknowledgementTimesNs = new TreeMap<>();
  private DescribeGroupResponse description = DescribeGroupResponse.getDefaultInstance();
  private long previousLagMs;

  GroupProgress(Duration processingTimeout) {
    this.timeoutNs = processingTimeout.toNanos();
  }

  void addSample(DescribeGroupResponse sample, long nowNs) {
    for (DescribeGroupResponse.Shard shard : sample.getShardsList()) {
      if (hasAcknowledged(shard)) {
        acknowledgementTimesNs.put(shard.getOwner(), nowNs);
      }
      Wait wait = waitsByShard.get(shard.getShard());
      if (shard.getOwner().isEmpty() || !hasPendingWork(shard)) {
        waitsByShard.remove(shard.getShard());
      } else if (wait == null
          || wait.epoch() != shard.getEpoch()
          || !wait.token().equals(shard.getToken())) {
        waitsByShard.put(
            shard.getShard(),
            new Wait(shard.getOwner(), shard.getEpoch(), shard.getToken(), nowNs));
      }
    }
    acknowledgementTimesNs.keySet().retainAll(Set.copyOf(sample.getMembersList()));
    previousLagMs = getLagMs();
    description = sample;
  }

  /** Returns the members to remove: those that are stalled, unless no other member would remain. */
  List<String> findStalledMembers(long nowNs) {
    Map<String, List<Long>> overdueWaitsNs = new TreeMap<>();
    for (Wait wait : waitsByShard.values()) {
      if (nowNs - wait.startNs() >= timeoutNs) {
        overdueWaitsNs
            .computeIfAbsent(wait.owner(), _ -> new ArrayList<>())
            .add(nowNs - wait.startNs());
      }
    }
    List<String> stalledMembers =
        overdueWaitsNs.entrySet().stream()
            .filter(entry -> isStalled(entry.getKey(), entry.getValue(), nowNs))
            .map(Map.Entry::getKey)
            .toList();
    return stalledMembers.size() < description.getMembersCount() ? stalledMembers : List.of();
  }

  /** Returns whether the group has members, and a lag that exceeds the timeout and is growing. */
  boolean isFallingBehind() {
    return description.getMembersCount() > 0
        && getLagMs() > Math.max(previousLagMs, TimeUnit.NANOSECONDS.toMillis(timeoutNs));
  }

  long getLagMs() {
    return description.getShardsList().stream()
        .mapToLong(DescribeGroupResponse.Shard::getLagMs)
        .max()
        .orElse(0);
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

  /**
   * A member that still acknowledges may be handling its overdue shards one after another, so it
   * gets one timeout for each of them.
   */
  private boolean isStalled(String member, List<Long> overdueWaitsNs, long nowNs) {
    Long acknowledgementNs = acknowledgementTimesNs.get(member);
    return acknowledgementNs == null
        || nowNs - acknowledgementNs >= timeoutNs
        || Collections.max(overdueWaitsNs) / overdueWaitsNs.size() >= timeoutNs;
  }

  private boolean hasAcknowledged(DescribeGroupResponse.Shard shard) {
    return shard.getShard() < description.getShardsCount()
        && !shard.hasError()
        && !shard.getToken().equals(description.getShards(shard.getShard()).getToken());
  }

  /** An unavailable shard has none, because its owner cannot acknowledge. */
  private static boolean hasPendingWork(DescribeGroupResponse.Shard shard) {
    return !shard.hasError()
        && (shard.getLagChanges() > 0
            || shard.getToken().isEmpty()
            || ResumeToken.decode(shard.getToken()).isInSnapshot());
  }
}

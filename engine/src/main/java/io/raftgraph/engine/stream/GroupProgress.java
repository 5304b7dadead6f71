package io.raftgraph.engine.stream;

import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Compares consecutive descriptions of one consumer group, to find stalled members and growing lag.
 */
final class GroupProgress {
  /**
   * A shard that has had unacknowledged work at {@code token} since {@code startNs}.
   *
   * @param maxBusyShardCount the most shards of {@code owner} that were overdue or had a backlog at
   *     once since then
   */
  private record Wait(String owner, long epoch, String token, long startNs, int maxBusyShardCount) {
    Wait withBusyShardCount(int count) {
      return new Wait(owner, epoch, token, startNs, Math.max(maxBusyShardCount, count));
    }
  }

  private static final int MAX_DOUBLING_COUNT = 6;

  private final long timeoutNs;

  /**
   * A batch can take a working handler longer than the timeout, and its next owner as long. Each
   * removal therefore doubles the timeout of the overdue shards, until their backlog is gone.
   */
  private final Map<Integer, Integer> doublingCountsByShard = new TreeMap<>();

  private final Map<Integer, Wait> waitsByShard = new TreeMap<>();
  private final Map<String, Long> acknowledgementTimesNs = new TreeMap<>();
  private DescribeGroupResponse description = DescribeGroupResponse.getDefaultInstance();
  private long previousLagMs;

  GroupProgress(Duration processingTimeout) {
    this.timeoutNs = processingTimeout.toNanos();
  }

  /** {@code hasEnded} tells whether a shard's owner has read all that it is going to read. */
  void addSample(
      DescribeGroupResponse sample, Predicate<DescribeGroupResponse.Shard> hasEnded, long nowNs) {
    Map<String, Boolean> hasWorkByOwner =
        sample.getShardsList().stream()
            .filter(hasEnded.negate())
            .collect(
                Collectors.toMap(
                    DescribeGroupResponse.Shard::getOwner,
                    GroupProgress::hasPendingWork,
                    Boolean::logicalOr));
    for (DescribeGroupResponse.Shard shard : sample.getShardsList()) {
      // Unless its other shards have work, only the ended ones can show that an owner is blocked.
      boolean isExempt =
          hasEnded.test(shard) && hasWorkByOwner.getOrDefault(shard.getOwner(), true);
      if (hasAcknowledged(shard)) {
        acknowledgementTimesNs.put(shard.getOwner(), nowNs);
      }
      if (hasNoBacklog(shard)) {
        doublingCountsByShard.remove(shard.getShard());
      }
      Wait wait = waitsByShard.get(shard.getShard());
      if (shard.getOwner().isEmpty() || !hasPendingWork(shard) || isExempt) {
        waitsByShard.remove(shard.getShard());
      } else if (wait == null
          || wait.epoch() != shard.getEpoch()
          || !wait.token().equals(shard.getToken())) {
        waitsByShard.put(
            shard.getShard(),
            new Wait(shard.getOwner(), shard.getEpoch(), shard.getToken(), nowNs, 1));
      }
    }
    acknowledgementTimesNs.keySet().retainAll(Set.copyOf(sample.getMembersList()));
    previousLagMs = getLagMs();
    description = sample;
    updateBusyShardCounts(nowNs);
  }

  private void updateBusyShardCounts(long nowNs) {
    Map<String, Integer> countsByOwner = new TreeMap<>();
    waitsByShard.forEach(
        (shard, wait) -> {
          if (nowNs - wait.startNs() >= getTimeoutNs(shard)
              || !hasNoBacklog(description.getShards(shard))) {
            countsByOwner.merge(wait.owner(), 1, Integer::sum);
          }
        });
    waitsByShard.replaceAll(
        (_, wait) -> wait.withBusyShardCount(countsByOwner.getOrDefault(wait.owner(), 0)));
  }

  /** Returns the members to remove: those that are stalled, unless no other member would remain. */
  List<String> findStalledMembers(long nowNs) {
    List<String> stalledMembers =
        waitsByShard.values().stream()
            .map(Wait::owner)
            .distinct()
            .sorted()
            .filter(member -> isStalled(member, nowNs))
            .toList();
    return stalledMembers.size() < description.getMembersCount() ? stalledMembers : List.of();
  }

  void recordRemoval(String member, long nowNs) {
    for (int shard : listOverdueShards(member, nowNs)) {
      doublingCountsByShard.merge(shard, 1, (count, _) -> Math.min(count + 1, MAX_DOUBLING_COUNT));
    }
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

  /**
   * A member that still acknowledges may be handling its shards one after another, so it gets one
   * timeout for each that was overdue or had a backlog during the wait.
   */
  private boolean isStalled(String member, long nowNs) {
    List<Integer> shards = listOverdueShards(member, nowNs);
    Long acknowledgementNs = acknowledgementTimesNs.get(member);
    long memberTimeoutNs = shards.stream().mapToLong(this::getTimeoutNs).max().orElse(0);
    return shards.stream()
        .map(waitsByShard::get)
        .anyMatch(
            wait ->
                acknowledgementNs == null
                    || nowNs - acknowledgementNs >= memberTimeoutNs
                    || (nowNs - wait.startNs()) / wait.maxBusyShardCount() >= memberTimeoutNs);
  }

  private List<Integer> listOverdueShards(String member, long nowNs) {
    return waitsByShard.entrySet().stream()
        .filter(entry -> entry.getValue().owner().equals(member))
        .filter(entry -> nowNs - entry.getValue().startNs() >= getTimeoutNs(entry.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private long getTimeoutNs(int shard) {
    return timeoutNs << doublingCountsByShard.getOrDefault(shard, 0);
  }

  /** The lag of a shard without a token or in a snapshot is unknown. */
  private boolean hasNoBacklog(DescribeGroupResponse.Shard shard) {
    return !shard.getToken().isEmpty()
        && !ResumeToken.decode(shard.getToken()).isInSnapshot()
        && TimeUnit.MILLISECONDS.toNanos(shard.getLagMs()) < timeoutNs;
  }

  private boolean hasAcknowledged(DescribeGroupResponse.Shard shard) {
    return shard.getShard() < description.getShardsCount()
        && !shard.hasError()
        && !shard.getToken().equals(description.getShards(shard.getShard()).getToken());
  }

  /** An unavailable shard has none, because its owner cannot acknowledge. */
  static boolean hasPendingWork(DescribeGroupResponse.Shard shard) {
    return !shard.hasError()
        && (shard.getLagChanges() > 0
            || shard.getToken().isEmpty()
            || ResumeToken.decode(shard.getToken()).isInSnapshot());
  }
}

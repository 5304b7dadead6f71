package io.raftgraph.engine.stream.group;

import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.retention.RetentionPolicies;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import io.raftgraph.protocol.v1.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Samples the consumer groups on the leader of the metadata group, and reports their lag. */
public final class GroupMonitor {
  private static final int SAMPLES_PER_TIMEOUT = 6;
  private static final long MIN_SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private record GroupGauge(MultiGauge gauge, ToDoubleFunction<GroupLag> value) {}

  private final EngineLoop loop;
  private final ClusterClock clock;
  private final Duration processingTimeout;
  private final RetentionPolicies policies;
  private final List<GroupGauge> gauges = new ArrayList<>();
  private final Map<String, GroupLag> lagsByGroup = new TreeMap<>();
  private boolean isSampling;

  private GroupMonitor(EngineLoop loop, ClusterClock clock, RetentionPolicies policies) {
    this.policies = policies;
    this.loop = loop;
    this.clock = clock;
    this.processingTimeout = loop.getSettings().get(StreamSettings.PROCESSING_TIMEOUT);
  }

  public static void install(
      EngineLoop loop, Replicas replicas, ClusterClock clock, RetentionPolicies policies) {
    GroupMonitor monitor = new GroupMonitor(loop, clock, policies);
    monitor.addGauge("raftgraph.group.lag.changes", GroupLag::getLagChanges);
    monitor.addGauge("raftgraph.group.lag.seconds", GroupLag::getLagSeconds);
    monitor.addGauge("raftgraph.group.token.expiry.seconds", GroupLag::getExpirySeconds);
    int metadataShard = loop.getTopology().getMetadataShard();
    loop.getNode().addProblemSource(() -> monitor.findProblems(replicas.get(metadataShard)));
    loop.getNode().addProblemSource(() -> monitor.findExpiredGroups(replicas.get(metadataShard)));
    loop.scheduleRepeating(
        Math.clamp(
            monitor.processingTimeout.toNanos() / SAMPLES_PER_TIMEOUT,
            MIN_SAMPLE_INTERVAL_NS,
            MAX_SAMPLE_INTERVAL_NS),
        () -> monitor.sampleGroups(replicas.get(metadataShard)));
  }

  private void addGauge(String name, ToDoubleFunction<GroupLag> value) {
    gauges.add(new GroupGauge(MultiGauge.builder(name).register(loop.getMeterRegistry()), value));
  }

  /** A sample can be seconds old, so the members come from {@code replica}. */
  private List<Problem> findProblems(@Nullable Replica replica) {
    if (replica == null || !replica.isLeader()) {
      return List.of();
    }
    return lagsByGroup.entrySet().stream()
        .filter(entry -> entry.getValue().isFallingBehind(processingTimeout.toMillis()))
        .filter(entry -> GroupCoordinator.hasMembers(replica, entry.getKey()))
        .map(
            entry ->
                Problem.newBuilder()
                    .setDescription(
                        "Consumer group "
                            + entry.getKey()
                            + " is "
                            + entry.getValue().getLagMs() / 1000
                            + " s behind, and its lag is growing.")
                    .setRemedy(
                        "Restart its blocked members, or add members. `raftgraph group describe "
                            + entry.getKey()
                            + "` names the owners.")
                    .build())
        .toList();
  }

  private List<Problem> findExpiredGroups(@Nullable Replica replica) {
    if (replica == null || !replica.isLeader()) {
      return List.of();
    }
    return lagsByGroup.entrySet().stream()
        .filter(entry -> entry.getValue().hasExpiredToken())
        .map(Map.Entry::getKey)
        .filter(Set.copyOf(GroupCoordinator.listGroupNames(replica))::contains)
        .map(
            group ->
                Problem.newBuilder()
                    .setDescription("Consumer group " + group + " has an expired token.")
                    .setRemedy(
                        "Stop its members and run `raftgraph group reset "
                            + group
                            + " --from snapshot`, or delete the group.")
                    .build())
        .toList();
  }

  private void sampleGroups(@Nullable Replica replica) {
    if (isSampling) {
      return;
    }
    isSampling = true;
    List<String> groups =
        replica != null && replica.isLeader()
            ? GroupCoordinator.listGroupNames(replica)
            : List.of();
    lagsByGroup.keySet().retainAll(Set.copyOf(groups));
    sampleNextGroup(replica, groups.iterator());
  }

  /** Describes one group at a time, because each description reads every shard. */
  private void sampleNextGroup(@Nullable Replica replica, Iterator<String> groups) {
    if (replica == null || !groups.hasNext()) {
      isSampling = false;
      gauges.forEach(this::updateGauge);
      return;
    }
    String group = groups.next();
    GroupDescription.describeGroup(
        loop,
        clock,
        policies,
        group,
        description -> {
          recordSample(description);
          sampleNextGroup(replica, groups);
        },
        _ -> {
          lagsByGroup.remove(group);
          sampleNextGroup(replica, groups);
        });
  }

  private void recordSample(DescribeGroupResponse description) {
    lagsByGroup.compute(
        description.getGroup(),
        (_, previous) -> new GroupLag(description, previous == null ? 0 : previous.getLagMs()));
  }

  private void updateGauge(GroupGauge gauge) {
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    lagsByGroup.forEach(
        (group, lag) ->
            rows.add(MultiGauge.Row.of(Tags.of("group", group), gauge.value().applyAsDouble(lag))));
    gauge.gauge().register(rows, true);
  }
}

package io.raftgraph.engine.stream;

import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.retention.RetentionPolicies;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.protocol.ResumeToken;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the consumer groups on the leader of the metadata group. It reports their lag, and
 * enforces {@code stream.group.processing.timeout} from the acknowledged tokens, so that the
 * timeout holds for any kind of client. It also renews their snapshots, because no member does so
 * while a shard moves.
 */
final class GroupMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(GroupMonitor.class);
  private static final int SAMPLES_PER_TIMEOUT = 6;
  private static final long MIN_SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private record GroupGauge(MultiGauge gauge, ToDoubleFunction<GroupProgress> value) {}

  private final EngineLoop loop;
  private final ClusterClock clock;
  private final Duration processingTimeout;
  private final RetentionPolicies policies;
  private final GroupCoordinator coordinator;
  private final List<GroupGauge> gauges = new ArrayList<>();
  private final Map<String, GroupProgress> progressByGroup = new TreeMap<>();
  private boolean isSampling;

  private GroupMonitor(
      EngineLoop loop,
      ClusterClock clock,
      RetentionPolicies policies,
      GroupCoordinator coordinator) {
    this.coordinator = coordinator;
    this.policies = policies;
    this.loop = loop;
    this.clock = clock;
    this.processingTimeout = loop.getSettings().get(StreamSettings.PROCESSING_TIMEOUT);
  }

  static void install(
      EngineLoop loop,
      Replicas replicas,
      ClusterClock clock,
      RetentionPolicies policies,
      GroupCoordinator coordinator) {
    GroupMonitor monitor = new GroupMonitor(loop, clock, policies, coordinator);
    monitor.addGauge("raftgraph.group.lag.changes", GroupProgress::getLagChanges);
    monitor.addGauge("raftgraph.group.lag.seconds", GroupProgress::getLagSeconds);
    monitor.addGauge("raftgraph.group.token.expiry.seconds", GroupProgress::getExpirySeconds);
    int metadataShard = loop.getTopology().getMetadataShard();
    loop.getNode().addProblemSource(() -> monitor.findProblems(replicas.get(metadataShard)));
    loop.getNode().addProblemSource(() -> monitor.findExpiredGroups(replicas.get(metadataShard)));
    loop.scheduleRepeating(
        Math.clamp(
            Math.min(
                    monitor.processingTimeout.toNanos(),
                    loop.getSettings().get(StreamSettings.SNAPSHOT_LEASE).toNanos())
                / SAMPLES_PER_TIMEOUT,
            MIN_SAMPLE_INTERVAL_NS,
            MAX_SAMPLE_INTERVAL_NS),
        () -> monitor.sampleGroups(replicas.get(metadataShard)));
  }

  private void addGauge(String name, ToDoubleFunction<GroupProgress> value) {
    gauges.add(new GroupGauge(MultiGauge.builder(name).register(loop.getMeterRegistry()), value));
  }

  /** A sample can be seconds old, so the members come from {@code replica}. */
  private List<Problem> findProblems(@Nullable Replica replica) {
    if (replica == null || !replica.isLeader()) {
      return List.of();
    }
    return progressByGroup.entrySet().stream()
        .filter(entry -> entry.getValue().isFallingBehind())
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
    return progressByGroup.entrySet().stream()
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
    progressByGroup.keySet().retainAll(Set.copyOf(groups));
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
          recordSample(replica, description);
          sampleNextGroup(replica, groups);
        },
        _ -> {
          progressByGroup.remove(group);
          sampleNextGroup(replica, groups);
        });
  }

  private void recordSample(Replica replica, DescribeGroupResponse description) {
    String group = description.getGroup();
    GroupProgress progress =
        progressByGroup.computeIfAbsent(group, _ -> new GroupProgress(processingTimeout));
    progress.addSample(
        description, shard -> coordinator.hasShardEnded(group, shard), loop.getNowNs());
    if (description.getMembersCount() > 0) {
      renewSnapshots(description);
    }
    for (String member : progress.findStalledMembers(loop.getNowNs())) {
      // Not a call, which a later leader would execute on this node's outdated samples.
      replica.awaitWritable(
          Waiter.of(
              () -> {
                LOG.warn(
                    "group {}: removing member {}, whose acknowledgements are overdue by {}",
                    group,
                    member,
                    StreamSettings.PROCESSING_TIMEOUT.key());
                coordinator.removeStalledMember(replica, group, member);
                progress.recordRemoval(member, loop.getNowNs());
              },
              () -> {}));
    }
  }

  private void renewSnapshots(DescribeGroupResponse description) {
    for (DescribeGroupResponse.Shard shard : description.getShardsList()) {
      if (!shard.getToken().isEmpty() && GroupProgress.hasPendingWork(shard)) {
        PinLease lease = PinLease.fromToken(loop, ResumeToken.decode(shard.getToken()));
        if (lease != null) {
          lease.renewOnce(() -> {}, _ -> {});
        }
      }
    }
  }

  private void updateGauge(GroupGauge gauge) {
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    progressByGroup.forEach(
        (group, progress) ->
            rows.add(
                MultiGauge.Row.of(Tags.of("group", group), gauge.value().applyAsDouble(progress))));
    gauge.gauge().register(rows, true);
  }
}

package io.raftgraph.testing.simulation;

import io.raftgraph.testing.history.History;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The consumers of a run, and the check of what expires for them. */
final class Consumers {
  private static final int MAX_CONSUMER_COUNT = 6;

  private final SimulatedCluster cluster;
  private final History history;
  private final ExpiryChecker expiry;
  private final SnapshotPinChecker pins;
  private final List<SimulatedConsumer> consumers = new ArrayList<>();
  private @Nullable SimulatedGroup group;

  Consumers(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
    expiry = new ExpiryChecker(cluster, history);
    pins = new SnapshotPinChecker(cluster);
    cluster.observer.commitListener =
        (replica, entry, previousFloorSequence) -> {
          expiry.checkCommit(replica, entry, previousFloorSequence);
          pins.checkCommit(replica);
        };
  }

  void startShardConsumers() {
    int shardCount = cluster.profile.shardCount();
    int firstShard =
        shardCount < MAX_CONSUMER_COUNT ? 0 : cluster.scheduler.getRandom().nextInt(shardCount);
    for (int i = 0; i < Math.min(shardCount + 1, MAX_CONSUMER_COUNT); i++) {
      consumers.add(new SimulatedConsumer(cluster, history, expiry, (firstShard + i) % shardCount));
    }
  }

  void startGroup() {
    group = new SimulatedGroup(cluster, history, expiry);
  }

  void stopDisruptions() {
    consumers.forEach(SimulatedConsumer::stopDisruptions);
    if (group != null) {
      group.stopDisruptions();
    }
  }

  List<String> findUnmetConditions() {
    List<String> unmetConditions = new ArrayList<>(pins.findUnmetConditions());
    for (SimulatedConsumer consumer : consumers) {
      if (!consumer.hasCaughtUp()) {
        unmetConditions.add(consumer.toString());
      }
    }
    if (group != null) {
      unmetConditions.addAll(group.findUnmetConditions());
    }
    return unmetConditions;
  }
}

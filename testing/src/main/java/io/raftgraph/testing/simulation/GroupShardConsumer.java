package io.raftgraph.testing.simulation;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.AcknowledgeRequest;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ShardAssignment;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.testing.history.PromiseViolation;
import io.raftgraph.testing.history.StreamRecord;
import io.raftgraph.testing.simulation.GroupChecker.Position;
import org.jspecify.annotations.Nullable;

/**
 * Consumes one shard in one epoch of a {@link SimulatedGroup}, and acknowledges some tokens, also
 * those of a stream that it has replaced by a new snapshot.
 */
final class GroupShardConsumer {
  private static final long RECONNECT_DELAY_NS = 40 * Scheduler.MILLISECOND_NS;

  private final SimulatedGroup group;
  private final GroupChecker checker;
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final int shard;
  private final long epoch;
  private @Nullable SimulatedSubscription subscription;
  private @Nullable StreamBatch lastBatch;

  /** Null within a resumed snapshot, whose earlier rows another member may have received. */
  private @Nullable StreamRecord record;

  /** The position that was confirmed when the subscription began. */
  private @Nullable Position confirmedPosition;

  private long highestRun;
  private boolean isRestarting;
  private boolean isAcknowledging;
  private boolean isStopped;

  GroupShardConsumer(SimulatedGroup group, GroupChecker checker, ShardAssignment assignment) {
    this.group = group;
    this.checker = checker;
    cluster = group.cluster;
    scheduler = cluster.scheduler;
    shard = assignment.getShard();
    epoch = assignment.getEpoch();
    connect();
  }

  boolean hasCaughtUp(int expectedShard) {
    return shard == expectedShard
        && lastBatch != null
        && !Position.of(epoch, lastBatch.getToken()).isInSnapshot()
        && !cluster.observer.isReplaced(ResumeToken.decode(lastBatch.getToken()))
        && lastBatch.getLastSequence() == cluster.observer.getLastSequence(shard);
  }

  void stop() {
    isStopped = true;
    disconnect();
  }

  void reconnect() {
    disconnect();
    scheduler.scheduleRandomly(RECONNECT_DELAY_NS, this::connect);
  }

  private void disconnect() {
    if (subscription != null) {
      subscription.disconnect();
      subscription = null;
    }
  }

  private void connect() {
    if (isStopped || subscription != null) {
      return;
    }
    SimulatedProcess process = scheduler.drawElement(cluster.getMachines()).process;
    if (process == null) {
      reconnect();
      return;
    }
    SubscribeRequest.Builder request = createRequest();
    isRestarting = lastBatch != null && group.isDisrupting() && scheduler.drawChance(0.3);
    if (isRestarting) {
      checker.recordRestart(shard);
      request.setFrom(SubscribeRequest.From.SNAPSHOT);
      lastBatch = null;
      record = null;
    } else if (lastBatch != null && scheduler.drawChance(0.5)) {
      request.setToken(lastBatch.getToken());
    } else {
      lastBatch = null;
      record = null;
    }
    confirmedPosition = checker.getConfirmedPosition(shard);
    subscription =
        new SimulatedSubscription(scheduler, process, this::receiveBatch, this::reconnect);
    subscription.subscribe(request.build());
    if (group.isDisrupting() && scheduler.drawChance(0.3)) {
      // The node goes on with the claim of an abandoned subscription.
      scheduler.schedule(group.drawCallDelayNs(), this::reconnect);
    }
  }

  private void receiveBatch(StreamBatch batch) {
    if (batch.hasError()) {
      handleError(batch.getError());
      return;
    }
    Position position = Position.of(epoch, batch.getToken());
    if (batch.getType() == StreamBatch.Type.SNAPSHOT_BEGIN) {
      checker.checkNewRun(shard, position, highestRun);
    }
    if (lastBatch == null && isRestarting) {
      cluster.coverage.increment("group.restarted_from_snapshot");
    } else if (lastBatch == null) {
      checker.checkStart(shard, position, confirmedPosition);
      cluster.coverage.increment("group.started_from_position");
    }
    lastBatch = batch;
    highestRun = Math.max(highestRun, position.run());
    checker.recordClaim(shard, epoch);
    boolean endsSnapshot = batch.getType() == StreamBatch.Type.SNAPSHOT_END;
    if (endsSnapshot) {
      checker.recordSnapshotEnd(shard);
    }
    if (record == null
        && (batch.getType() == StreamBatch.Type.SNAPSHOT_BEGIN
            || !(position.isInSnapshot() || endsSnapshot))) {
      record = group.history.beginStream(SubscribeRequest.newBuilder().setShard(shard).build());
    }
    if (record != null) {
      record.addBatch(batch);
    }
    if (group.isDisrupting() && scheduler.drawChance(0.02)) {
      subscribeWithOtherFilter();
    }
    if (isAcknowledging) {
      return;
    }
    boolean hasNewRun = position.run() > 0 && group.isDisrupting();
    if (hasNewRun && !position.isInSnapshot() && scheduler.drawChance(0.2)) {
      // The token that a stream from before the snapshot delivers at this offset.
      acknowledgeToken(ResumeToken.decode(batch.getToken()).withRun(0).encode());
      scheduler.schedule(2 * group.drawCallDelayNs(), this::reconnect);
    } else if (scheduler.drawChance(hasNewRun && position.isInSnapshot() ? 1 : 0.1)) {
      acknowledgeToken(batch.getToken());
    }
  }

  private void subscribeWithOtherFilter() {
    SimulatedProcess process = scheduler.drawElement(cluster.getMachines()).process;
    if (process != null) {
      cluster.coverage.increment("group.other_filter");
      new SimulatedSubscription(
              scheduler, process, batch -> checker.checkOtherFilter(shard, batch), () -> {})
          .subscribe(createRequest().addLabels("other").build());
    }
  }

  private SubscribeRequest.Builder createRequest() {
    return SubscribeRequest.newBuilder().setShard(shard).setGroup(checker.name).setEpoch(epoch);
  }

  private void handleError(ErrorDetail error) {
    ErrorCode code = error.getCode();
    cluster.coverage.increment("group.stream." + code);
    if (code == ErrorCode.TOKEN_EXPIRED) {
      checker.checkExpiry(
          shard,
          lastBatch == null ? confirmedPosition : Position.of(epoch, lastBatch.getToken()),
          lastBatch != null);
      group.abandonGroup();
    } else if (code == ErrorCode.FENCED || Errors.isTransient(code)) {
      lastBatch = code == ErrorCode.FENCED ? null : lastBatch;
      reconnect();
    } else if (checker.hasRebuild(shard)) {
      group.abandonGroup();
    } else {
      throw new PromiseViolation("P4", "shard", shard, "of group", checker.name, "got", error);
    }
  }

  private void acknowledgeToken(String token) {
    isAcknowledging = true;
    Runnable onSuccess = checker.beginAcknowledgement(shard, epoch, Position.of(epoch, token));
    ClientConnection.sendToRandomNode(
        cluster,
        AcknowledgeRequest.newBuilder()
            .setGroup(checker.name)
            .setShard(shard)
            .setEpoch(epoch)
            .setToken(token)
            .build(),
        result -> {
          isAcknowledging = false;
          if (!(result instanceof ErrorDetail)) {
            cluster.coverage.increment("group.acknowledged");
            onSuccess.run();
          }
        });
  }
}

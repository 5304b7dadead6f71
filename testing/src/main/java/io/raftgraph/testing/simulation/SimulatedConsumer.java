package io.raftgraph.testing.simulation;

import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.testing.history.History;
import io.raftgraph.testing.history.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows one shard through random nodes. It stalls, reconnects, rewinds to old tokens and starts
 * over from the earliest change, the latest, or a snapshot.
 */
final class SimulatedConsumer {
  private static final long RECONNECT_DELAY_NS = 40 * Scheduler.MILLISECOND_NS;
  private static final long DISRUPTION_INTERVAL_NS = Scheduler.SECOND_NS;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final History history;
  private final ExpiryChecker expiry;
  private final int shard;

  /** The batches outside a snapshot, whose tokens a new stream can start from. */
  private final List<StreamBatch> rewindTargets = new ArrayList<>();

  private @Nullable StreamBatch lastBatch;
  private boolean inSnapshot;

  /** Whether {@link #lastBatch} is of an earlier stream, which may have had another filter. */
  private boolean isRewound;

  private StreamRecord record;
  private @Nullable SimulatedSubscription connection;
  private boolean disrupting = true;

  /** When the stream was last started without a token. */
  private long startTimeNs;

  private long sequenceAtStart;

  SimulatedConsumer(SimulatedCluster cluster, History history, ExpiryChecker expiry, int shard) {
    this.expiry = expiry;
    this.cluster = cluster;
    this.history = history;
    this.shard = shard;
    scheduler = cluster.scheduler;
    startOver();
    scheduler.scheduleRandomly(DISRUPTION_INTERVAL_NS, this::disruptStream);
  }

  void stopDisruptions() {
    disrupting = false;
  }

  boolean hasCaughtUp() {
    return lastBatch != null
        && !inSnapshot
        && !isOfReplacedHistory(lastBatch)
        && lastBatch.getLastSequence() == cluster.observer.getLastSequence(shard);
  }

  @Override
  public String toString() {
    return "the consumer of shard %d is at sequence %d of %d on %s"
        .formatted(
            shard,
            lastBatch == null ? -1 : lastBatch.getLastSequence(),
            cluster.observer.getLastSequence(shard),
            connection == null ? "no node" : connection.process.machine);
  }

  private static SubscribeRequest drawRequest(Scheduler scheduler, int shard) {
    SubscribeRequest.Builder request =
        SubscribeRequest.newBuilder()
            .setShard(shard)
            .setFromValue(scheduler.getRandom().nextInt(1, 4))
            .setFollow(scheduler.drawChance(0.8));
    if (scheduler.drawChance(0.2)) {
      request.addOperationsValue(scheduler.getRandom().nextInt(1, 7));
    }
    return request.build();
  }

  private void disruptStream() {
    if (!disrupting) {
      return;
    }
    int choice = scheduler.getRandom().nextInt(4);
    if (choice == 0) {
      startOver();
    } else if (choice == 1 && !rewindTargets.isEmpty()) {
      rewindTo(scheduler.drawElement(rewindTargets));
    } else if (choice == 2 && connection != null) {
      connection.stall(scheduler.drawDelayNs(2 * Scheduler.SECOND_NS));
    } else {
      reconnect();
    }
    scheduler.scheduleRandomly(DISRUPTION_INTERVAL_NS, this::disruptStream);
  }

  private void startOver() {
    lastBatch = null;
    inSnapshot = false;
    rewindTargets.removeIf(this::isOfReplacedHistory);
    startTimeNs = scheduler.getNowNs();
    sequenceAtStart = cluster.observer.getLastSequence(shard);
    record = history.beginStream(drawRequest(scheduler, shard));
    reconnect();
  }

  private void rewindTo(StreamBatch batch) {
    record =
        history.beginStream(
            record.getRequest().toBuilder().clearFrom().setToken(batch.getToken()).build());
    record.addBatch(StreamBatch.newBuilder().setLastSequence(batch.getLastSequence()).build());
    lastBatch = batch;
    isRewound = true;
    inSnapshot = false;
    reconnect();
  }

  private void reconnect() {
    if (connection != null) {
      connection.disconnect();
      connection = null;
    }
    scheduler.scheduleRandomly(RECONNECT_DELAY_NS, this::connect);
  }

  private void connect() {
    if (connection != null) {
      return;
    }
    SimulatedProcess process = scheduler.drawElement(cluster.getMachines()).process;
    if (process == null) {
      reconnect();
      return;
    }
    SubscribeRequest.Builder request = record.getRequest().toBuilder();
    if (lastBatch != null) {
      request.clearFrom().setToken(lastBatch.getToken()).setUpdateFilter(isRewound);
    }
    connection = new SimulatedSubscription(scheduler, process, this::receiveBatch, this::reconnect);
    connection.subscribe(request.build());
  }

  private boolean isOfReplacedHistory(StreamBatch batch) {
    return cluster.observer.isReplaced(ResumeToken.decode(batch.getToken()));
  }

  private void checkExpiry() {
    if (lastBatch == null
        ? record.getRequest().getFrom() == SubscribeRequest.From.SNAPSHOT
        : inSnapshot) {
      expiry.checkSnapshotExpiry(shard, startTimeNs);
    } else if (!cluster.observer.isRebuilt(shard) || lastBatch != null) {
      expiry.checkTokenExpiry(
          shard, lastBatch == null ? sequenceAtStart : lastBatch.getLastSequence());
    }
  }

  private void receiveBatch(StreamBatch batch) {
    ErrorCode code = batch.getError().getCode();
    boolean isRebuilt =
        code == ErrorCode.TOKEN_HISTORY_MISMATCH && cluster.observer.isRebuilt(shard);
    if (code == ErrorCode.TOKEN_EXPIRED) {
      checkExpiry();
    } else if (!isRebuilt) {
      record.addBatch(batch);
    }
    cluster.coverage.increment(
        "stream."
            + (batch.hasError() ? batch.getError().getCode().name() : batch.getType().name()));
    if (batch.getType() == StreamBatch.Type.END || code == ErrorCode.TOKEN_EXPIRED || isRebuilt) {
      startOver();
    } else if (batch.hasError()) {
      reconnect();
    } else {
      lastBatch = batch;
      isRewound = false;
      inSnapshot =
          (inSnapshot || batch.getType() == StreamBatch.Type.SNAPSHOT_BEGIN)
              && batch.getType() != StreamBatch.Type.SNAPSHOT_END;
      if (!inSnapshot) {
        rewindTargets.add(batch);
      } else if (disrupting && scheduler.drawChance(0.3)) {
        reconnect();
      }
    }
  }
}

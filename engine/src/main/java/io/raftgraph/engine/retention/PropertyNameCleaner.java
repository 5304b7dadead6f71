package io.raftgraph.engine.retention;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.store.FrozenGraph;
import io.raftgraph.graph.store.UnusedNameScan;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Removes unused property names from a shard's snapshots, during one term of leadership. A scan is
 * due when retention expires a change that the last scan did not include.
 */
final class PropertyNameCleaner {
  private static final long POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long STEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Replica leader;
  private final EngineLoop loop;
  private long nextScanNs;
  private boolean isScanning;
  private boolean isClosed;

  private PropertyNameCleaner(Replica leader) {
    this.leader = leader;
    this.loop = leader.getLoop();
    nextScanNs = loop.getNowNs();
  }

  static void install(EngineLoop loop, Replicas replicas) {
    LeaderScope<PropertyNameCleaner> cleaners =
        new LeaderScope<>(replicas, PropertyNameCleaner::new, cleaner -> cleaner.isClosed = true);
    loop.scheduleRepeating(
        POLL_INTERVAL_NS, () -> cleaners.getAll().forEach(PropertyNameCleaner::startScanIfDue));
  }

  private void startScanIfDue() {
    if (isClosed || isScanning || loop.getNowNs() < nextScanNs) {
      return;
    }
    SystemValue scanned = leader.getEvaluator().getSystemValue(SystemKeys.SCANNED_PROPERTY_NAMES);
    long unscannedSequence = scanned == null ? 1 : new WireReader(scanned.bytes()).readVarint();
    if (unscannedSequence < RetentionFloor.read(leader.getState()).sequence()) {
      createGuard().runStep(this::startScan);
    }
  }

  private void startScan() {
    FrozenGraph graph = leader.getState().getGraph().freeze();
    isScanning = true;
    nextScanNs = loop.getNowNs() + SegmentCleaner.getCheckpointDelayNs(leader);
    runScanStep(graph, new UnusedNameScan(graph), leader.getState().getNextSequence());
  }

  private void runScanStep(FrozenGraph graph, UnusedNameScan scan, long nextSequence) {
    loop.runInBackground(
        Platform.Pool.BULK,
        scan::scanNextRows,
        isComplete -> {
          if (!isComplete && !isClosed) {
            loop.schedule(STEP_INTERVAL_NS, () -> runScanStep(graph, scan, nextSequence));
            return;
          }
          closeGraph(graph);
          if (!isClosed) {
            leader.awaitWritable(
                Waiter.of(
                    () -> logResult(scan.getUnusedIds(), nextSequence), () -> isScanning = false));
          }
        },
        failure -> {
          closeGraph(graph);
          isScanning = false;
          if (!(failure instanceof CorruptFileException corruption)) {
            createGuard().recordFailure(failure);
          } else if (!isClosed) {
            leader.quarantine(corruption);
          }
        });
  }

  /** An id that a write has used since the scan stays readable until its last row is gone. */
  private void logResult(BitSet unusedIds, long nextSequence) {
    if (isClosed) {
      return;
    }
    isScanning = false;
    leader
        .getEvaluator()
        .setSystemValue(
            SystemKeys.SCANNED_PROPERTY_NAMES,
            new WireWriter().writeVarint(nextSequence).toByteArray());
    if (!unusedIds.isEmpty()) {
      leader
          .getEvaluator()
          .setSystemValue(ShardState.RETIRED_PROPERTY_IDS_KEY, unusedIds.toByteArray());
      leader.requestCheckpoint();
    }
  }

  private void closeGraph(FrozenGraph graph) {
    loop.getNode().getPlatform().freeInBackground(graph::close);
  }

  private TaskGuard createGuard() {
    return new TaskGuard(leader, "a scan for unused property names");
  }
}

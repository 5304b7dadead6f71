package io.raftgraph.engine.retention;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Replicates {@link AutoSizeLimit#getDeferredBytes} per disk, because no put can rebuild that count
 * once the disk is at its reserve. Only for a writable leader.
 */
final class DeferredBytes {
  private DeferredBytes() {}

  /** Calls {@link AutoSizeLimit#updateLimit} with the counts of {@code nodeId}, and stores them. */
  static long updateLimit(
      Replica leader,
      int nodeId,
      AutoSizeLimit limit,
      long logBytes,
      long spareBytes,
      long writtenBytes) {
    long nowNs = leader.getLoop().getNowNs();
    long deferredBytes = readCount(leader, nodeId);
    long pendingBytes = readPendingCount(leader, nodeId);
    if (limit.appliesDeferredBytes(nowNs, spareBytes)) {
      pendingBytes += deferredBytes;
      if (!limit.isLimiting()) {
        // No earlier pending count is part of this limit.
        deferredBytes = pendingBytes;
      }
    }
    limit.setDeferredBytes(deferredBytes);
    long limitBytes = limit.updateLimit(nowNs, logBytes, spareBytes, writtenBytes);
    storeCount(leader, nodeId, limit.getDeferredBytes());
    boolean hasShortage = logBytes > AutoSizeLimit.getTargetBytes(logBytes, spareBytes);
    storePendingCount(leader, nodeId, hasShortage ? pendingBytes : 0);
    return limitBytes;
  }

  static long readCount(Replica leader, int nodeId) {
    SystemValue value =
        leader.getEvaluator().getSystemValue(SystemKeys.DEFERRED_BYTES_PREFIX + nodeId);
    return value == null ? 0 : new WireReader(value.bytes()).readLong();
  }

  static void storeCount(Replica leader, int nodeId, long byteCount) {
    if (byteCount != readCount(leader, nodeId)) {
      leader
          .getEvaluator()
          .setSystemValue(
              SystemKeys.DEFERRED_BYTES_PREFIX + nodeId,
              byteCount == 0 ? null : new WireWriter().writeLong(byteCount).toByteArray());
    }
  }

  private static long readPendingCount(Replica leader, int nodeId) {
    SystemValue value =
        leader.getEvaluator().getSystemValue(SystemKeys.PENDING_BYTES_PREFIX + nodeId);
    if (value == null) {
      return 0;
    }
    WireReader input = new WireReader(value.bytes());
    long byteCount = input.readLong();
    return input.readLong() == getFloorSequence(leader) ? byteCount : 0;
  }

  private static void storePendingCount(Replica leader, int nodeId, long byteCount) {
    if (byteCount != readPendingCount(leader, nodeId)) {
      WireWriter output = new WireWriter().writeLong(byteCount).writeLong(getFloorSequence(leader));
      leader
          .getEvaluator()
          .setSystemValue(
              SystemKeys.PENDING_BYTES_PREFIX + nodeId,
              byteCount == 0 ? null : output.toByteArray());
    }
  }

  private static long getFloorSequence(Replica leader) {
    return RetentionFloor.decode(leader.getEvaluator().getSystemValue(SystemKeys.RETENTION_FLOOR))
        .sequence();
  }
}

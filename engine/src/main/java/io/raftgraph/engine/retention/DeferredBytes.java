package io.raftgraph.engine.retention;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Replicates {@link AutoSizeLimit#getDeferredBytes} per disk, because no put can rebuild that count
 * once the disk is at its reserve. Only for a writable leader.
 */
final class DeferredBytes {
  private static final String KEY_PREFIX = "retention/deferred/";

  private DeferredBytes() {}

  static long readCount(Replica leader, int nodeId) {
    SystemValue value = leader.getEvaluator().getSystemValue(KEY_PREFIX + nodeId);
    return value == null ? 0 : new WireReader(value.bytes()).readLong();
  }

  static void storeCount(Replica leader, int nodeId, long byteCount) {
    if (byteCount != readCount(leader, nodeId)) {
      leader
          .getEvaluator()
          .setSystemValue(
              KEY_PREFIX + nodeId,
              byteCount == 0 ? null : new WireWriter().writeLong(byteCount).toByteArray());
    }
  }
}

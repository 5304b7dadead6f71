package io.raftgraph.engine.membership;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tells the other nodes for how long this node's disk has stalled, and holds their reports. Runs on
 * the control loop.
 */
final class DiskStallReports {
  private static final long REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long REPORT_LIFETIME_NS = 3 * REPORT_INTERVAL_NS;

  private record Report(long stallDurationNs, long receiveTimeNs) {}

  private final EngineLoop loop;
  private final Map<Integer, Report> reportsByNode = new HashMap<>();

  DiskStallReports(EngineLoop loop) {
    this.loop = loop;
    loop.getMessenger()
        .register(
            MessageType.DISK_STALL,
            (nodeId, _, _, body) ->
                reportsByNode.put(nodeId, new Report(body.readVarint(), loop.getNowNs())));
    loop.scheduleRepeating(REPORT_INTERVAL_NS, this::sendReports);
  }

  /** Returns the duration that {@code nodeId} has recently reported, or 0. */
  long getStallDurationNs(int nodeId) {
    Report report = reportsByNode.get(nodeId);
    return report != null && loop.getNowNs() - report.receiveTimeNs() < REPORT_LIFETIME_NS
        ? report.stallDurationNs()
        : 0;
  }

  /** A stalled node cannot update its map, so any node may have become the metadata leader. */
  private void sendReports() {
    long stallDurationNs = loop.getNode().getDiskStalls().getStallDurationNs();
    if (stallDurationNs == 0) {
      return;
    }
    for (NodeInfo node : loop.getTopology().getClusterMap().getNodesList()) {
      loop.getMessenger()
          .sendToShard(node.getId(), loop.getTopology().getMetadataShard(), MessageType.DISK_STALL)
          .writeVarint(stallDurationNs);
    }
  }
}

package io.raftgraph.engine.retention;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One loop's view of the disks of all nodes. Every replica of a shard stores the same data, so the
 * smallest disk decides what a leader admits and retains. A node that stops reporting is ignored.
 */
public final class ClusterDisks {
  private static final MessageType DISK_REPORT = new MessageType(124);
  private static final long REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long REPORT_LIFETIME_NS = 3 * REPORT_INTERVAL_NS;
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Report(long spareBytesPerReplica, long expiryNs) {}

  private final EngineLoop loop;
  private final Topology topology;
  private final DiskSpace localDisk;
  private final Map<Integer, Report> reportsByNode = new HashMap<>();
  private final BitSet fullPeers = new BitSet();
  private final BitSet shardPeers = new BitSet();
  private long hostReplicaCount;
  private long nextReportNs;
  private boolean hasReportedFull;

  ClusterDisks(EngineLoop loop, DiskSpace localDisk) {
    this.loop = loop;
    this.topology = loop.getTopology();
    this.localDisk = localDisk;
    readPlacement();
    topology.addListener(
        new Topology.Listener() {
          @Override
          public void onMapChanged() {
            readPlacement();
          }
        });
    if (loop.getIndex() == 0) {
      loop.getMessenger()
          .register(
              DISK_REPORT,
              (nodeId, _, _, body) -> onReport(nodeId, body.readBoolean(), body.readVarint()));
      loop.scheduleRepeating(CHECK_INTERVAL_NS, this::sendReportIfDue);
    }
  }

  /** Returns false if {@link #findFullNode} finds none for any shard. */
  public boolean hasFullNode() {
    return localDisk.isFull() || !fullPeers.isEmpty();
  }

  /**
   * Returns a voter of {@code shard} whose disk is below its reserve, or {@link Topology#NO_NODE}.
   */
  public int findFullNode(int shard) {
    for (int nodeId : topology.getPlacement(shard).getNodesList()) {
      if (nodeId == loop.getNodeId()
          ? localDisk.isFull()
          : findReport(nodeId) != null && fullPeers.get(nodeId)) {
        return nodeId;
      }
    }
    return Topology.NO_NODE;
  }

  /** Returns the least free space above the reserve that one replica of {@code shard} has. */
  long getSpareBytes(int shard) {
    long spareBytes = localDisk.getSpareBytes() / hostReplicaCount;
    for (int nodeId : topology.getPlacement(shard).getNodesList()) {
      Report report = findReport(nodeId);
      if (report != null) {
        spareBytes = Math.min(spareBytes, report.spareBytesPerReplica());
      }
    }
    return spareBytes;
  }

  private @Nullable Report findReport(int nodeId) {
    Report report = reportsByNode.get(nodeId);
    if (report == null || report.expiryNs() <= loop.getNowNs()) {
      fullPeers.clear(nodeId);
      return null;
    }
    return report;
  }

  private void onReport(int nodeId, boolean isFull, long spareBytesPerReplica) {
    Report report = new Report(spareBytesPerReplica, loop.getNowNs() + REPORT_LIFETIME_NS);
    loop.getNode()
        .broadcast(
            target -> {
              ClusterDisks disks = target.getServices().get(ClusterDisks.class);
              disks.reportsByNode.put(nodeId, report);
              disks.fullPeers.set(nodeId, isFull);
            });
  }

  private void sendReportIfDue() {
    boolean isFull = localDisk.isFull();
    if (isFull == hasReportedFull && loop.getNowNs() < nextReportNs) {
      return;
    }
    for (NodeInfo node : topology.getClusterMap().getNodesList()) {
      // Any leader can write the in half of an edge to a shard of this node.
      if (node.getId() != loop.getNodeId()
          && (isFull || hasReportedFull || shardPeers.get(node.getId()))) {
        loop.getMessenger()
            .sendToLoop(node.getId(), 0, DISK_REPORT)
            .writeBoolean(isFull)
            .writeVarint(localDisk.getSpareBytes() / hostReplicaCount);
      }
    }
    hasReportedFull = isFull;
    nextReportNs = loop.getNowNs() + REPORT_INTERVAL_NS;
  }

  /** Nodes with one host name are assumed to share a disk, as those of a local cluster do. */
  private void readPlacement() {
    Set<Integer> hostNodeIds = topology.listNodesOnHostOf(loop.getNodeId());
    long replicaCount = 0;
    shardPeers.clear();
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      List<Integer> nodeIds = topology.getReplicaNodes(shard);
      replicaCount += nodeIds.stream().filter(hostNodeIds::contains).count();
      if (nodeIds.contains(loop.getNodeId())) {
        nodeIds.forEach(shardPeers::set);
      }
    }
    hostReplicaCount = Math.max(1, replicaCount);
  }
}

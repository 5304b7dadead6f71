package io.raftgraph.engine.retention;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.ElectionSpaceCheck;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.DiskReport;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One loop's view of the disks and memory limits of all nodes. Every replica of a shard stores the
 * same data, so the smallest disk decides what a leader admits and retains. A node that stops
 * reporting is ignored.
 */
public final class ClusterCapacity implements ElectionSpaceCheck {
  private static final long REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long REPORT_LIFETIME_NS = 3 * REPORT_INTERVAL_NS;
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Report(DiskReport message, long expiryNs) {}

  private final EngineLoop loop;
  private final Topology topology;
  private final DiskSpace localDisk;
  private final MemoryUsage localMemory;
  private final Suspensions localSuspensions;
  private final List<ClusterCapacity> capacitiesByLoop;
  private final Map<Integer, Report> reportsByNode = new HashMap<>();
  private final BitSet fullPeers = new BitSet();
  private BitSet shardPeers = new BitSet();

  private long hostReplicaCount;
  private long nextReportNs;
  private DiskReport lastReport = DiskReport.getDefaultInstance();

  ClusterCapacity(
      EngineLoop loop,
      DiskSpace localDisk,
      MemoryUsage localMemory,
      Suspensions localSuspensions,
      List<ClusterCapacity> capacitiesByLoop) {
    this.localMemory = localMemory;
    this.localSuspensions = localSuspensions;
    this.capacitiesByLoop = capacitiesByLoop;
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
              MessageType.DISK_REPORT,
              (nodeId, _, _, body) -> onReport(nodeId, body.readMessage(DiskReport.parser())));
      loop.scheduleRepeating(CHECK_INTERVAL_NS, this::sendReportIfDue);
    }
  }

  /** Returns false if {@link #findFullError} finds none for any shard. */
  public boolean hasFullNode() {
    return isLocalNodeFull() || !fullPeers.isEmpty();
  }

  /**
   * Returns STORAGE_FULL if a voter of {@code shard} is below its disk reserve or above its memory
   * limit, and {@link #storesWrites}.
   */
  public @Nullable ErrorDetail findFullError(int shard) {
    for (int nodeId : topology.getPlacement(shard).getNodesList()) {
      if (!storesWrites(nodeId, shard)) {
        continue;
      }
      if (isDiskFull(nodeId)) {
        return Errors.createDetail(
            ErrorCode.STORAGE_FULL,
            "node %d, a replica of shard %d, has less free disk space than disk.reserve; free space or lower the retention, then retry"
                .formatted(nodeId, shard));
      }
      if (nodeId == loop.getNodeId() ? localMemory.isExceeded() : fullPeers.get(nodeId)) {
        return Errors.createDetail(
            ErrorCode.STORAGE_FULL,
            "node %d, a replica of shard %d, has reached memory.limit; add memory or nodes, then retry"
                .formatted(nodeId, shard));
      }
    }
    return null;
  }

  /**
   * Returns STORAGE_FULL instead of a NO_QUORUM that full disks explain: they can store no vote or
   * entry.
   */
  public ErrorDetail explainFailure(int shard, ErrorDetail failure) {
    if (failure.getCode() != ErrorCode.NO_QUORUM || !hasFullNode()) {
      return failure;
    }
    List<Integer> voters = topology.getPlacement(shard).getNodesList();
    List<Integer> connected = voters.stream().filter(topology::isConnected).toList();
    long writableCount = connected.stream().filter(nodeId -> !isDiskFull(nodeId)).count();
    return connected.size() > voters.size() / 2 && writableCount <= voters.size() / 2
        ? Objects.requireNonNullElse(findFullError(shard), failure)
        : failure;
  }

  @Override
  public boolean lacksSpaceForElection(int shard) {
    if (!hasFullNode()) {
      return false;
    }
    List<Integer> voters = topology.getPlacement(shard).getNodesList();
    return voters.stream().filter(nodeId -> !isDiskExhausted(nodeId)).count() <= voters.size() / 2;
  }

  /** Returns whether {@code nodeId} has used up its disk reserve, so that its WAL may stall. */
  public boolean isDiskExhausted(int nodeId) {
    DiskReport report = findReport(nodeId);
    return nodeId == loop.getNodeId()
        ? localDisk.isExhausted()
        : report != null && report.getDiskExhausted();
  }

  /** Returns whether {@code nodeId} is full, or has a suspended replica. */
  public boolean hasShortage(int nodeId) {
    if (nodeId == loop.getNodeId()) {
      return isLocalNodeFull() || !localSuspensions.listShards().isEmpty();
    }
    DiskReport report = findReport(nodeId);
    return report != null && reportsShortage(report);
  }

  /** Returns the duration of the longest current suspension on {@code nodeId}, or 0. */
  public long getSuspensionDurationNs(int nodeId) {
    if (nodeId == loop.getNodeId()) {
      return localSuspensions.getLongestDurationNs(loop.getNowNs());
    }
    DiskReport report = findReport(nodeId);
    return report == null ? 0 : report.getSuspensionDurationNs();
  }

  /**
   * Returns whether {@code nodeId} has twice its disk reserve, and a quarter of its memory, free.
   */
  boolean hasHeadroom(int nodeId) {
    if (nodeId == loop.getNodeId()) {
      return localDisk.hasHeadroom() && localMemory.hasHeadroom(0);
    }
    DiskReport report = findReport(nodeId);
    return report != null && report.getHasHeadroom();
  }

  /** A node that can send but not receive still reports, but stores nothing and gets no consent. */
  boolean storesWrites(int nodeId, int shard) {
    return !isSuspended(nodeId, shard)
        && !isClosed(nodeId, shard)
        && loop.getNode().getPeerHealth().getState(nodeId) != PeerHealth.State.DOWN;
  }

  private boolean isClosed(int nodeId, int shard) {
    if (nodeId == loop.getNodeId()) {
      return !localSuspensions.isOpen(shard);
    }
    DiskReport report = findReport(nodeId);
    return report != null && report.getClosedShardsList().contains(shard);
  }

  private List<Integer> listClosedShards() {
    return IntStream.range(0, topology.getShardCount())
        .filter(
            shard ->
                topology.getReplicaNodes(shard).contains(loop.getNodeId())
                    && !localSuspensions.isOpen(shard))
        .boxed()
        .toList();
  }

  boolean isSuspended(int nodeId, int shard) {
    if (nodeId == loop.getNodeId()) {
      return localSuspensions.contains(shard);
    }
    DiskReport report = findReport(nodeId);
    return report != null && report.getSuspendedShardsList().contains(shard);
  }

  boolean isLocalNodeFull() {
    return localDisk.isFull() || localMemory.isExceeded();
  }

  private boolean isDiskFull(int nodeId) {
    DiskReport report = findReport(nodeId);
    return nodeId == loop.getNodeId() ? localDisk.isFull() : report != null && report.getDiskFull();
  }

  /**
   * Returns the free space above the reserve per replica, for this node and each voter of {@code
   * shard} that reports it. A suspended replica has none, so writes that it does not store lower no
   * retention limit.
   */
  Map<Integer, Long> getSpareBytesByNode(int shard) {
    Map<Integer, Long> spareBytesByNode = new HashMap<>();
    spareBytesByNode.put(loop.getNodeId(), localDisk.getSpareBytes() / hostReplicaCount);
    for (int nodeId : topology.getPlacement(shard).getNodesList()) {
      DiskReport report = findReport(nodeId);
      if (report != null) {
        spareBytesByNode.put(
            nodeId, isSuspended(nodeId, shard) ? 0 : report.getSpareBytesPerReplica());
      }
    }
    return spareBytesByNode;
  }

  /** Returns whether this node or a voter of {@code shard} has no free space above its reserve. */
  public boolean isAnyDiskAtReserve(int shard) {
    return getSpareBytesByNode(shard).values().stream().anyMatch(spareBytes -> spareBytes <= 0);
  }

  private @Nullable DiskReport findReport(int nodeId) {
    Report report = reportsByNode.get(nodeId);
    if (report == null || report.expiryNs() <= loop.getNowNs()) {
      fullPeers.clear(nodeId);
      return null;
    }
    return report.message();
  }

  private void onReport(int nodeId, DiskReport message) {
    Report report = new Report(message, loop.getNowNs() + REPORT_LIFETIME_NS);
    boolean isFull = isFull(message);
    loop.getNode()
        .broadcast(
            target -> {
              ClusterCapacity capacity = capacitiesByLoop.get(target.getIndex());
              capacity.reportsByNode.put(nodeId, report);
              capacity.fullPeers.set(nodeId, isFull);
            });
  }

  private void sendReportIfDue() {
    DiskReport report =
        DiskReport.newBuilder()
            .setDiskFull(localDisk.isFull())
            .setDiskExhausted(localDisk.isExhausted())
            .setSpareBytesPerReplica(localDisk.getSpareBytes() / hostReplicaCount)
            .setMemoryFull(localMemory.isExceeded())
            .setHasHeadroom(hasHeadroom(loop.getNodeId()))
            .addAllSuspendedShards(localSuspensions.listShards())
            .addAllClosedShards(isLocalNodeFull() ? listClosedShards() : List.of())
            .setSuspensionDurationNs(getSuspensionDurationNs(loop.getNodeId()))
            .build();
    if (isFull(report) == isFull(lastReport)
        && report.getSuspendedShardsList().equals(lastReport.getSuspendedShardsList())
        && loop.getNowNs() < nextReportNs) {
      return;
    }
    // Any leader can write the in half of an edge to a shard of this node.
    boolean isForAllNodes = reportsShortage(report) || reportsShortage(lastReport);
    for (NodeInfo node : topology.getClusterMap().getNodesList()) {
      if (node.getId() != loop.getNodeId() && (isForAllNodes || shardPeers.get(node.getId()))) {
        loop.getMessenger()
            .sendToLoop(node.getId(), 0, MessageType.DISK_REPORT)
            .writeMessage(report);
      }
    }
    lastReport = report;
    nextReportNs = loop.getNowNs() + REPORT_INTERVAL_NS;
  }

  private static boolean isFull(DiskReport report) {
    return report.getDiskFull() || report.getMemoryFull();
  }

  private static boolean reportsShortage(DiskReport report) {
    return isFull(report) || report.getSuspendedShardsCount() > 0;
  }

  /** Nodes with one host name are assumed to share a disk, as those of a local cluster do. */
  private void readPlacement() {
    Set<Integer> hostNodeIds = topology.listNodesOnHostOf(loop.getNodeId());
    long replicaCount = 0;
    shardPeers = topology.listShardPeers(loop.getNodeId());
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      replicaCount +=
          topology.getReplicaNodes(shard).stream().filter(hostNodeIds::contains).count();
    }
    hostReplicaCount = Math.max(1, replicaCount);
  }
}

package io.raftgraph.bulk.archive.restore;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.NodeCaller;
import io.raftgraph.bulk.archive.TaskRunner;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.protocol.v1.BeginRestoreRequest;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.FinishRestoreRequest;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.raft.HistoryEpochs;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Stages the files of an archive on the empty nodes of a new cluster. */
public final class Restorer {
  /** The operation for which files are staged. */
  public enum Mode {
    RESTORE,
    /** Needs the files of a standby, and suspends the TTLs, whose last change may be lost. */
    PROMOTION,
    STANDBY
  }

  private final ClusterMap map;
  private final List<TargetNode> nodes;
  private final TaskRunner tasks;
  private final RandomGenerator random;

  /** {@code map} is that of the new cluster, and {@code getAddress} tells how to reach a node. */
  public Restorer(
      NodeCaller caller,
      ClusterMap map,
      Function<NodeInfo, String> getAddress,
      TaskRunner tasks,
      RandomGenerator random) {
    this.map = map;
    this.tasks = tasks;
    this.random = random;
    nodes =
        map.getNodesList().stream()
            .map(node -> new TargetNode(caller, getAddress.apply(node), listShards(map, node)))
            .toList();
  }

  /**
   * Returns a new map. Its placement depends only on the set of {@code nodes}, so a run can resume.
   */
  public static ClusterMap createMap(
      List<NodeInfo> nodes, int shardCount, int replicaCount, RandomGenerator random) {
    return Placement.createMap(
        nodes.stream().sorted(Comparator.comparingInt(NodeInfo::getId)).toList(),
        shardCount,
        replicaCount,
        random);
  }

  private static List<Integer> listShards(ClusterMap map, NodeInfo node) {
    return IntStream.rangeClosed(0, map.getShardsCount())
        .filter(
            shard ->
                (shard == map.getShardsCount() ? map.getMetadataGroup() : map.getShards(shard))
                    .getNodesList()
                    .contains(node.getId()))
        .boxed()
        .toList();
  }

  /** Stages and finishes all files, and returns the map with which the nodes must be founded. */
  public ClusterMap restoreFiles(Archive archive, RestorePoint point, Mode mode) {
    int epoch = findNextEpoch(archive);
    if (epoch >= HistoryEpochs.MAX_EPOCH) {
      throw new BulkException("the archive has used up its history epochs; use 'backup extract'");
    }
    stageFiles(archive, point, mode);
    FinishRestoreRequest request =
        FinishRestoreRequest.newBuilder()
            .setNewClusterId(map.getClusterId())
            .addAllEnds(point.ends())
            .setSuspendsTtls(mode == Mode.PROMOTION)
            .build();
    tasks.runForEach(nodes, nodes.size(), node -> node.finishFiles(request));
    return map.toBuilder().setRestoreEpoch(epoch).build();
  }

  /** Clients may also hold the versions of the chains after the restored one. */
  private static int findNextEpoch(Archive archive) {
    return 1
        + archive.listChains().stream()
            .flatMap(chain -> chain.searchLast(chain.findLastPresentNumber(), _ -> true).stream())
            .flatMap(last -> ChainReader.listEnds(last).stream())
            .mapToInt(end -> HistoryEpochs.getEpoch(end.getTerm()))
            .max()
            .orElseThrow();
  }

  /** Changes no node before all objects that the nodes lack are verified. */
  public void stageFiles(Archive archive, RestorePoint point, Mode mode) {
    long clusterId = archive.manifest().getClusterId();
    Chain chain = point.chain().chain();
    List<Boolean> hasFiles =
        tasks.mapItems(nodes, nodes.size(), node -> node.readProgress(clusterId, chain));
    if (mode == Mode.PROMOTION && !hasFiles.contains(true)) {
      throw new BulkException(
          "the nodes at --address are no standby; correct it, or restore without --promote");
    }
    FileTransfer transfer = createTransfer(point);
    transfer.verifyObjects();
    BeginRestoreRequest request =
        BeginRestoreRequest.newBuilder()
            .setSessionId(random.nextLong() | 1)
            .setClusterId(clusterId)
            .setChainId(chain.getId())
            .setIsStandby(mode == Mode.STANDBY)
            .build();
    tasks.runForEach(nodes, nodes.size(), node -> node.beginSession(request));
    transfer.copyFiles();
  }

  void checkSessions() {
    tasks.runForEach(nodes, nodes.size(), TargetNode::checkSession);
  }

  FileTransfer createTransfer(RestorePoint point) {
    return new FileTransfer(point, nodes, tasks);
  }
}

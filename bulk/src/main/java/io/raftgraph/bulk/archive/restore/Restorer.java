package io.raftgraph.bulk.archive.restore;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.NodeCaller;
import io.raftgraph.bulk.archive.TaskRunner;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.BeginRestoreRequest;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.DescribeRestoreResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FinishRestoreRequest;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.raft.HistoryEpochs;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stages the files of an archive on the empty nodes of a new cluster. */
public final class Restorer {
  /** The operation for which files are staged. */
  public enum Mode {
    RESTORE,
    /** Needs the files of a standby, and suspends the TTLs, whose last change may be lost. */
    PROMOTION,
    STANDBY
  }

  /** A restore uses at most one in this many of the remaining epochs. */
  private static final int EPOCH_RANGE_DIVISOR = 32;

  private final ClusterMap map;

  /** In the order of their ids. */
  private final List<TargetNode> nodes;

  private final TaskRunner tasks;
  private final RandomGenerator random;

  /**
   * {@code map} is that of the new cluster. {@code getAddress} tells how to reach a node, or
   * returns null for one that will join later.
   */
  public Restorer(
      NodeCaller caller,
      ClusterMap map,
      Function<NodeInfo, @Nullable String> getAddress,
      TaskRunner tasks,
      RandomGenerator random) {
    this.map = map;
    this.tasks = tasks;
    this.random = random;
    nodes =
        map.getNodesList().stream()
            .sorted(Comparator.comparingInt(NodeInfo::getId))
            .flatMap(
                node ->
                    Stream.ofNullable(getAddress.apply(node))
                        .map(address -> new TargetNode(caller, address, listShards(map, node))))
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
    try {
      finishFiles(point, mode);
    } catch (RaftGraphException e) {
      if (e.getCode() != ErrorCode.CONDITION_FAILED) {
        throw e;
      }
      // A node discards the staged files in which it finds damage.
      stageFiles(archive, point, mode);
      finishFiles(point, mode);
    }
    // Another restore of this archive must not give other writes the same versions.
    epoch += random.nextInt(1 + (HistoryEpochs.MAX_EPOCH - epoch) / EPOCH_RANGE_DIVISOR);
    return map.toBuilder().setRestoreEpoch(epoch).build();
  }

  private void finishFiles(RestorePoint point, Mode mode) {
    FinishRestoreRequest request =
        FinishRestoreRequest.newBuilder()
            .setNewClusterId(map.getClusterId())
            .addAllEnds(point.ends())
            .setSuspendsTtls(mode == Mode.PROMOTION)
            .build();
    tasks.runForEach(nodes, nodes.size(), node -> node.finishFiles(request));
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

  public void stageFiles(Archive archive, RestorePoint point, Mode mode) {
    beginSessions(archive, point, mode);
    createTransfer(point).copyFiles();
  }

  /**
   * Fences all earlier runs. Changes no node before all objects that the nodes lack are verified.
   */
  public void beginSessions(Archive archive, RestorePoint point, Mode mode) {
    long clusterId = archive.manifest().getClusterId();
    Chain chain = point.chain().chain();
    List<Boolean> hasFiles =
        tasks.mapItems(nodes, nodes.size(), node -> node.readProgress(clusterId, chain));
    if (mode == Mode.PROMOTION && !hasFiles.contains(true)) {
      throw new BulkException(
          "the nodes at --address are no standby; correct it, or restore without --promote");
    }
    createTransfer(point).verifyObjects();
    BeginRestoreRequest firstRequest =
        BeginRestoreRequest.newBuilder()
            .setSessionId(random.nextLong() | 1)
            .setClusterId(clusterId)
            .setChainId(chain.getId())
            .setChainNumber(chain.getNumber())
            .setIsStandby(mode == Mode.STANDBY)
            .addAllNodes(map.getNodesList())
            .setRunNumber(nodes.stream().mapToLong(TargetNode::getRunNumber).max().orElse(0) + 1)
            .setAssignsRunNumber(true)
            .build();
    // The lowest node also gets Init first, so it decides between this run and an earlier one.
    nodes.getFirst().beginSession(firstRequest);
    BeginRestoreRequest request =
        firstRequest.toBuilder()
            .setRunNumber(nodes.getFirst().getRunNumber())
            .clearAssignsRunNumber()
            .build();
    tasks.runForEach(
        nodes.subList(1, nodes.size()), nodes.size(), node -> node.beginSession(request));
  }

  /**
   * Throws if a node has staged more than the end of the archive in {@code store}, which is then an
   * outdated copy. A restore of that end would delete those writes.
   */
  public void requireCurrentArchive(ObjectStore store) {
    // In this order, a running standby cannot pass the end.
    List<DescribeRestoreResponse> descriptions =
        tasks.mapItems(nodes, nodes.size(), TargetNode::describeFiles);
    Archive archive = Archive.openComplete(store);
    RestorePoint end = RestorePoint.findLatest(archive);
    int lastChainNumber = archive.listChains().getLast().chain().getNumber();
    for (DescribeRestoreResponse files : descriptions) {
      boolean hasLaterEntries =
          files.getChainId() == end.chain().chain().getId()
              && files.getShardsList().stream()
                  .anyMatch(
                      shard -> shard.getLastIndex() > end.ends().get(shard.getShard()).getIndex());
      if (files.getClusterId() == archive.manifest().getClusterId()
          && (hasLaterEntries || files.getChainNumber() > lastChainNumber)) {
        throw new BulkException(
            "the nodes have later entries than %s, which ends at %s and so is an outdated copy; correct --dir, or name that time with --until to give those entries up"
                .formatted(store.getLocation(), Instant.ofEpochMilli(end.timeMs())));
      }
    }
  }

  void checkSessions() {
    tasks.runForEach(nodes, nodes.size(), TargetNode::checkSession);
  }

  FileTransfer createTransfer(RestorePoint point) {
    return new FileTransfer(point, nodes, tasks);
  }
}

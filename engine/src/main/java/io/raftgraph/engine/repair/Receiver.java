package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.FileTasks;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.storage.ShardLog;
import java.util.List;

/**
 * The files of a shard that a transfer extends, and the history epoch that its sources must have.
 */
record Receiver(EngineLoop loop, int shard, ShardLog log, int epoch, FileTasks tasks) {
  static Receiver of(Replica replica) {
    return new Receiver(
        replica.getLoop(),
        replica.getShard(),
        replica.getShardLog(),
        HistoryEpochs.getEpoch(replica.getTerm()),
        replica.getFileTasks());
  }

  List<Integer> selectPeers(List<Integer> nodeIds) {
    return nodeIds.stream().distinct().filter(nodeId -> nodeId != loop.getNodeId()).toList();
  }
}

package io.raftgraph.engine.recovery;

import io.raftgraph.protocol.v1.LostGroup;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import java.util.ArrayList;
import java.util.List;

/**
 * One node's answer to a survey.
 *
 * @param isLoading whether the node has replicas that it cannot describe yet
 * @param hasPreparedPlan whether it has stored a plan that has not started
 * @param highestEpoch the highest epoch in any of its terms, versions and plans
 * @param latestPlanTimeMs the latest time of a plan that it has prepared or runs
 * @param offeredVersion the version of the metadata that other nodes can fetch from it
 */
record NodeReport(
    boolean isLoading,
    boolean hasPreparedPlan,
    int highestEpoch,
    long latestPlanTimeMs,
    long mapVersion,
    long cacheVersion,
    long offeredVersion,
    List<ReplicaReport> replicas) {
  /**
   * One replica of the node.
   *
   * @param log the replica as the survivor of its group
   * @param canVote whether it can vote without waiting for other replicas or for a rebuild
   * @param isJoining whether it started empty and has not yet been current
   * @param leaderId the live leader that it knows, or {@link Configuration#NO_NODE}
   */
  record ReplicaReport(
      LostGroup log,
      Configuration configuration,
      boolean canVote,
      boolean isBeingRebuilt,
      boolean isJoining,
      int leaderId) {
    int getNodeId() {
      return log.getSurvivor();
    }
  }

  static NodeReport decode(WireReader input) {
    NodeReport report =
        new NodeReport(
            input.readBoolean(),
            input.readBoolean(),
            input.readVarint32(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            new ArrayList<>());
    while (input.hasRemaining()) {
      report.replicas.add(
          new ReplicaReport(
              input.readMessage(LostGroup.parser()),
              Configuration.decode(input.readBytes()),
              input.readBoolean(),
              input.readBoolean(),
              input.readBoolean(),
              input.readInt()));
    }
    return report;
  }

  void encode(WireWriter output) {
    output.writeBoolean(isLoading).writeBoolean(hasPreparedPlan).writeVarint(highestEpoch);
    output
        .writeLong(latestPlanTimeMs)
        .writeLong(mapVersion)
        .writeLong(cacheVersion)
        .writeLong(offeredVersion);
    for (ReplicaReport replica : replicas) {
      output.writeMessage(replica.log).writeBytes(replica.configuration.encode());
      output
          .writeBoolean(replica.canVote)
          .writeBoolean(replica.isBeingRebuilt)
          .writeBoolean(replica.isJoining)
          .writeInt(replica.leaderId);
    }
  }
}

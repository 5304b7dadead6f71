package io.raftgraph.cli.admin;

import static io.raftgraph.cli.ScriptedNode.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.raftgraph.cli.Main;
import io.raftgraph.cli.ScriptedNode;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ClusterServiceGrpc;
import io.raftgraph.protocol.v1.DescribeNodeRequest;
import io.raftgraph.protocol.v1.DescribeNodeResponse;
import io.raftgraph.protocol.v1.InitRequest;
import io.raftgraph.protocol.v1.InitResponse;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.NodeServiceGrpc;
import io.raftgraph.protocol.v1.PrepareInitRequest;
import io.raftgraph.protocol.v1.PrepareInitResponse;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.protocol.v1.ShardStatus;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the command against two nodes with one shard. Group 1 is the metadata group. */
class InitCommandTest {
  private static final int NO_LEADER_INDEX = -1;

  /** For each status, the leader of {@link #transferredGroup}, as an index into its placement. */
  private final Queue<Integer> leaderIndexes =
      new ConcurrentLinkedQueue<>(List.of(1, 1, NO_LEADER_INDEX, 0));

  @AutoClose
  private final ScriptedNode firstNode = new ScriptedNode(new NodeService(1), new ClusterService());

  @AutoClose private final ScriptedNode secondNode = new ScriptedNode(new NodeService(2));
  private volatile ClusterMap map = ClusterMap.getDefaultInstance();
  private volatile int transferredGroup;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void commandWaitsForTheTransferToThePreferredLeader(int group) {
    transferredGroup = group;
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    String addresses = firstNode.getAddress() + "," + secondNode.getAddress();

    int exitCode =
        Main.execute(
            writer,
            writer,
            "admin",
            "init",
            "--shards=1",
            "--replicas=2",
            "--timeout=60s",
            "--address=" + addresses);

    assertThat(exitCode).as("%s", output).isZero();
    assertThat(leaderIndexes).as("the states of the transfer that follow the command").isEmpty();
  }

  private final class ClusterService extends ClusterServiceGrpc.ClusterServiceImplBase {
    @Override
    public void status(StatusRequest request, StreamObserver<StatusResponse> responses) {
      sendResponse(
          responses,
          StatusResponse.newBuilder()
              .addShards(describeGroup(0, map.getShards(0)))
              .setMetadataGroup(describeGroup(1, map.getMetadataGroup()))
              .build());
    }

    private ShardStatus describeGroup(int group, ShardPlacement placement) {
      int leaderIndex = group == transferredGroup ? leaderIndexes.remove() : 0;
      int leaderId = leaderIndex == NO_LEADER_INDEX ? 0 : placement.getNodes(leaderIndex);
      ShardStatus.Builder status = ShardStatus.newBuilder().setShard(group).setLeader(leaderId);
      for (int nodeId : placement.getNodesList()) {
        status
            .addReplicasBuilder()
            .setNode(nodeId)
            .setRole(nodeId == leaderId ? ReplicaStatus.Role.LEADER : ReplicaStatus.Role.FOLLOWER);
      }
      return status.build();
    }
  }

  private final class NodeService extends NodeServiceGrpc.NodeServiceImplBase {
    private final int nodeId;

    NodeService(int nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public void describeNode(
        DescribeNodeRequest request, StreamObserver<DescribeNodeResponse> responses) {
      NodeInfo node = NodeInfo.newBuilder().setId(nodeId).setRack("rack-" + nodeId).build();
      sendResponse(responses, DescribeNodeResponse.newBuilder().setNode(node).build());
    }

    @Override
    public void prepareInit(
        PrepareInitRequest request, StreamObserver<PrepareInitResponse> responses) {
      sendResponse(responses, PrepareInitResponse.getDefaultInstance());
    }

    @Override
    public void init(InitRequest request, StreamObserver<InitResponse> responses) {
      map = request.getClusterMap();
      sendResponse(responses, InitResponse.getDefaultInstance());
    }
  }
}

package io.raftgraph.cli.cluster;

import static io.raftgraph.cli.ScriptedNode.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.stub.StreamObserver;
import io.raftgraph.cli.ScriptedNode;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.GrpcErrors;
import io.raftgraph.protocol.v1.DescribeNodeRequest;
import io.raftgraph.protocol.v1.DescribeNodeResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.InitRequest;
import io.raftgraph.protocol.v1.InitResponse;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.NodeServiceGrpc;
import io.raftgraph.protocol.v1.PrepareInitRequest;
import io.raftgraph.protocol.v1.PrepareInitResponse;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ClusterInitializerTest {
  private final Set<Integer> initializedNodeIds = ConcurrentHashMap.newKeySet();
  @AutoClose private final ScriptedNode firstNode = new ScriptedNode(new NodeService(1));
  @AutoClose private final ScriptedNode secondNode = new ScriptedNode(new NodeService(2));

  @Test
  void commandInitializesEveryNode() {
    createCluster();

    assertThat(initializedNodeIds).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void commandThatLosesTheLowestNodeToAnotherCommandChangesNoNode() {
    initializedNodeIds.add(1);

    assertThatThrownBy(this::createCluster).hasMessageContaining("already in a cluster");

    assertThat(initializedNodeIds).containsExactly(1);
  }

  @Test
  void errorNamesTheNodeThatRefused() {
    initializedNodeIds.add(2);

    assertThatThrownBy(this::createCluster)
        .hasMessage("CONDITION_FAILED: " + secondNode.getAddress() + ": already in a cluster");
  }

  private void createCluster() {
    List<String> addresses = List.of(secondNode.getAddress(), firstNode.getAddress());
    ClusterInitializer.createCluster(RaftGraphClient.newBuilder(addresses), addresses, 2, 2);
  }

  /** A node that is still empty at {@code PrepareInit}, and accepts one {@code Init}. */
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
      if (initializedNodeIds.add(nodeId)) {
        sendResponse(responses, InitResponse.getDefaultInstance());
      } else {
        responses.onError(
            GrpcErrors.toStatusException(
                Errors.createDetail(ErrorCode.CONDITION_FAILED, "already in a cluster")));
      }
    }
  }
}

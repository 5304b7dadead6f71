package io.raftgraph.cli.maintenance;

import static io.raftgraph.cli.ScriptedNode.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.raftgraph.cli.Main;
import io.raftgraph.cli.ScriptedNode;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ClusterServiceGrpc;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.RoutingResponse;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import io.raftgraph.protocol.v1.VerifyReplicasRequest;
import io.raftgraph.protocol.v1.VerifyReplicasResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Runs the command against one shard with two pages of edges, each with one mismatch. */
class VerifyCommandTest {
  private final List<VerifyEdgesRequest> pageRequests = new CopyOnWriteArrayList<>();
  private final StringWriter output = new StringWriter();

  @AutoClose
  private final ScriptedNode node =
      new ScriptedNode(new ClusterService(), new MaintenanceService());

  @Test
  void mismatchesFailTheCommandAndAreNotRepaired() throws IOException {
    assertThat(runVerify("--format=json")).as("%s", output).isEqualTo(1);

    JsonNode report = new ObjectMapper().readTree(output.toString());
    assertThat(report.get("passed").asBoolean()).isFalse();
    assertThat(report.get("mismatched_half_count").asInt()).isEqualTo(2);
    assertThat(report.get("example_edges"))
        .hasSize(2)
        .allMatch(edge -> edge.asText().contains("lost"));
    assertThat(pageRequests).hasSize(2);
  }

  @Test
  void textReportNamesTheEdges() {
    assertThat(runVerify("--shard=0")).as("%s", output).isEqualTo(1);

    assertThat(output.toString())
        .contains("2 edge halves did not match", "lost-1", "lost-2", "FAILED");
  }

  private int runVerify(String option) {
    PrintWriter writer = new PrintWriter(output);
    return Main.execute(writer, writer, "verify", "--address=" + node.getAddress(), option);
  }

  private final class ClusterService extends ClusterServiceGrpc.ClusterServiceImplBase {
    @Override
    public void getRouting(RoutingRequest request, StreamObserver<RoutingResponse> responses) {
      ClusterMap.Builder map = ClusterMap.newBuilder().setClusterId(1).setVersion(1);
      map.addNodesBuilder().setId(1).setGrpcAddress(node.getAddress());
      map.addShardsBuilder().addNodes(1);
      sendResponse(
          responses, RoutingResponse.newBuilder().setClusterMap(map).addLeaders(1).build());
    }
  }

  private final class MaintenanceService extends MaintenanceServiceGrpc.MaintenanceServiceImplBase {
    @Override
    public void verifyReplicas(
        VerifyReplicasRequest request, StreamObserver<VerifyReplicasResponse> responses) {
      VerifyReplicasResponse.Builder response = VerifyReplicasResponse.newBuilder();
      response.addReplicasBuilder().setNode(1).setDigest("aa");
      sendResponse(responses, response.build());
    }

    @Override
    public void verifyEdges(
        VerifyEdgesRequest request, StreamObserver<VerifyEdgesResponse> responses) {
      pageRequests.add(request);
      VerifyEdgesResponse.Builder page = VerifyEdgesResponse.newBuilder().setCheckedCount(5);
      page.addMismatchesBuilder().setKey("lost-" + pageRequests.size());
      if (request.getPosition().isEmpty()) {
        page.setNextPosition(ByteString.copyFromUtf8("second page"));
      }
      sendResponse(responses, page.build());
    }
  }
}

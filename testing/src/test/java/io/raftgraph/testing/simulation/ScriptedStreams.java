package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.AcknowledgeRequest;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.DescribeGroupRequest;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/** A simulated cluster of one shard without random faults, and the calls of its consumers. */
final class ScriptedStreams implements AutoCloseable {
  static final long DELAY_NS = 500 * Scheduler.MICROSECOND_NS;
  static final int METADATA_SHARD = 1;

  final Scheduler scheduler = new Scheduler(new SplittableRandom(1));
  final SimulatedCluster cluster;

  ScriptedStreams(int nodeCount, Map<String, String> settings) {
    this(nodeCount, settings, SimulatedCluster::createDefaultMap);
  }

  ScriptedStreams(int nodeCount, Map<String, String> settings, int featureLevel) {
    this(
        nodeCount,
        settings,
        (cluster, nodes) ->
            cluster.createDefaultMap(nodes).toBuilder().setFeatureLevel(featureLevel).build());
  }

  private ScriptedStreams(
      int nodeCount,
      Map<String, String> settings,
      BiFunction<SimulatedCluster, List<NodeInfo>, ClusterMap> createMap) {
    Profile profile =
        new Profile(
            nodeCount,
            1,
            Math.min(nodeCount, 3),
            1,
            0,
            DELAY_NS,
            DELAY_NS,
            SECOND_NS,
            List.of(),
            settings);
    cluster = new SimulatedCluster(scheduler, profile, new Coverage(), createMap);
    scheduler.runFor(2 * SECOND_NS);
  }

  Machine findLeader(int shard) {
    return cluster.getMachines().stream()
        .filter(machine -> isLeader(machine, shard))
        .findFirst()
        .orElseThrow();
  }

  /** Returns a machine that leads neither the shard nor the metadata group. */
  Machine findFollower() {
    return cluster.getMachines().stream()
        .filter(machine -> !isLeader(machine, 0) && !isLeader(machine, METADATA_SHARD))
        .findFirst()
        .orElseThrow();
  }

  JoinGroupResponse joinGroup(String group, String member, SubscribeRequest.From from) {
    return joinGroup(
        JoinGroupRequest.newBuilder().setGroup(group).setMemberId(member).setFrom(from).build());
  }

  JoinGroupResponse joinGroup(JoinGroupRequest request) {
    return ClientConnection.parseMessage(JoinGroupResponse.parser(), requireSuccess(request));
  }

  void leaveGroup(String group, String member) {
    requireSuccess(LeaveGroupRequest.newBuilder().setGroup(group).setMemberId(member).build());
  }

  void acknowledgeToken(SubscribeRequest.Builder claim, String token) {
    requireSuccess(
        AcknowledgeRequest.newBuilder()
            .setGroup(claim.getGroup())
            .setEpoch(claim.getEpoch())
            .setToken(token)
            .build());
  }

  DescribeGroupResponse describeGroup(String group) {
    return ClientConnection.parseMessage(
        DescribeGroupResponse.parser(),
        requireSuccess(DescribeGroupRequest.newBuilder().setGroup(group).build()));
  }

  static SubscribeRequest.Builder createClaim(String group, JoinGroupResponse response) {
    return SubscribeRequest.newBuilder()
        .setGroup(group)
        .setEpoch(response.getAssignments(0).getEpoch());
  }

  /** Returns after the first batch or the error. */
  RecordingSubscriber subscribe(Machine machine, SubscribeRequest.Builder request) {
    RecordingSubscriber subscriber = new RecordingSubscriber(machine, request.clone());
    runUntil(() -> !subscriber.batches.isEmpty() || subscriber.isClosed);
    return subscriber;
  }

  RecordingSubscriber readToEnd(SubscribeRequest.Builder request) {
    RecordingSubscriber subscriber = subscribe(findLeader(0), request.clone().setFollow(false));
    runUntil(() -> subscriber.isClosed);
    return subscriber;
  }

  static List<String> getKeys(RecordingSubscriber subscriber) {
    assertThat(subscriber.error).isEqualTo(ErrorDetail.getDefaultInstance());
    return subscriber.changes.stream().map(change -> change.getVertex().getKey()).toList();
  }

  void putVertex(String key) {
    putVertex(key, "");
  }

  void putVertex(String key, String text) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    PutVertex.Builder put = request.addMutationsBuilder().getPutVertexBuilder();
    put.getVertexBuilder().setLabel("account").setKey(key);
    put.addPropertiesBuilder().setName("text").setStringValue(text);
    requireSuccess(request.build());
  }

  /** Returns the encoded response. */
  byte[] requireSuccess(Message request) {
    Message result = callNode(request);
    assertThat(result).isNotInstanceOf(ErrorDetail.class);
    return result.toByteArray();
  }

  Message callNode(Message request) {
    List<Message> results = new ArrayList<>();
    ClientConnection.sendRequest(cluster, findLeader(0).process, request, results::add);
    runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  void runUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 60 * SECOND_NS)).isTrue();
  }

  @Override
  public void close() {
    cluster.close();
  }

  private static boolean isLeader(Machine machine, int shard) {
    return machine.process != null
        && machine.process.hasReplicaMatching(shard, replica -> replica.isLeader());
  }
}

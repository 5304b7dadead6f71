package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import io.raftgraph.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class GroupExpiryTest {
  private static final int MEMBER_COUNT = 200;

  @Test
  void membersThatExpireTogetherCostOneGeneration() {
    try (ScriptedStreams streams = new ScriptedStreams(3, Map.of())) {
      long generation = 0;
      for (int member = 0; member < MEMBER_COUNT; member++) {
        generation = streams.joinGroup("large", "m" + member, From.EARLIEST).getGeneration();
      }
      // Concurrent heartbeats make all sessions expire in the same check.
      List<Message> results = new ArrayList<>();
      for (int member = 0; member < MEMBER_COUNT; member++) {
        ClientConnection.sendRequest(
            streams.cluster,
            streams.findLeader(0).process,
            JoinGroupRequest.newBuilder()
                .setGroup("large")
                .setMemberId("m" + member)
                .setFrom(From.EARLIEST)
                .build(),
            results::add);
      }
      streams.runUntil(() -> results.size() == MEMBER_COUNT);
      assertThat(results).hasOnlyElementsOfType(JoinGroupResponse.class);
      streams.scheduler.runFor(15 * Scheduler.SECOND_NS);

      assertThat(streams.joinGroup("large", "next", From.EARLIEST).getGeneration())
          .isEqualTo(generation + 2);
    }
  }

  @Test
  void memberWithoutShardsSeesRebalancingUntilASilentOwnerExpires() {
    try (ScriptedStreams streams = new ScriptedStreams(3, Map.of())) {
      streams.joinGroup("audit", "owner", From.EARLIEST);

      JoinGroupResponse response = streams.joinGroup("audit", "next", From.EARLIEST);
      for (int second = 0; second < 15 && response.getRebalancing(); second++) {
        streams.scheduler.runFor(Scheduler.SECOND_NS);
        response = streams.joinGroup("audit", "next", From.EARLIEST);
      }

      assertThat(response.getAssignmentsCount()).isOne();
      assertThat(response.getRebalancing()).isFalse();
    }
  }

  @Test
  void claimIsRepeatedWithoutTheMetadataGroup() {
    try (ScriptedStreams streams = new ScriptedStreams(6, Map.of())) {
      var claim =
          ScriptedStreams.createClaim("index", streams.joinGroup("index", "owner", From.SNAPSHOT));
      Machine leader = streams.findLeader(0);
      streams.subscribe(leader, claim).disconnect();
      var topology = leader.process.getTopology();
      topology.getReplicaNodes(ScriptedStreams.METADATA_SHARD).stream()
          .filter(nodeId -> !topology.getReplicaNodes(0).contains(nodeId))
          .forEach(
              nodeId ->
                  streams.cluster.crashNode(
                      streams.cluster.getMachine(nodeId), 600 * Scheduler.SECOND_NS));

      assertThat(streams.subscribe(leader, claim).error.getMessage()).isEmpty();
    }
  }

  @Test
  void shardAloneVerifiesARepeatedClaimWithinASecond() {
    try (ScriptedStreams streams = new ScriptedStreams(6, Map.of())) {
      Machine leader = streams.findLeader(0);
      var oldClaim =
          ScriptedStreams.createClaim("index", streams.joinGroup("index", "old", From.SNAPSHOT));
      streams.subscribe(leader, oldClaim).disconnect();
      streams.leaveGroup("index", "old");
      var claim =
          ScriptedStreams.createClaim("index", streams.joinGroup("index", "new", From.SNAPSHOT));
      assertThat(streams.subscribe(leader, oldClaim).error.getCode()).isEqualTo(ErrorCode.FENCED);
      streams.subscribe(leader, claim).disconnect();
      var topology = leader.process.getTopology();
      topology.getReplicaNodes(ScriptedStreams.METADATA_SHARD).stream()
          .filter(nodeId -> !topology.getReplicaNodes(0).contains(nodeId))
          .forEach(
              nodeId ->
                  streams.cluster.getMachine(nodeId).process.pause(600 * Scheduler.SECOND_NS));

      RecordingSubscriber formerOwner = new RecordingSubscriber(leader, oldClaim);
      RecordingSubscriber owner = new RecordingSubscriber(leader, claim);
      streams.scheduler.runFor(Scheduler.SECOND_NS / 2);

      assertThat(formerOwner.batches).isEmpty();
      assertThat(formerOwner.error.getCode()).isEqualTo(ErrorCode.FENCED);
      assertThat(owner.batches.getFirst().getType()).isEqualTo(StreamBatch.Type.SNAPSHOT_BEGIN);
    }
  }

  @Test
  void ownerIsRemovedOnlyForItsHandlerTime() {
    assertThat(findOwnerAfterProcessingTimeout(6000)).isEqualTo("owner");
    assertThat(findOwnerAfterProcessingTimeout(6001)).isEqualTo("other");
  }

  @Test
  @ExpectedFailure(
      "a blocked member that sends heartbeats without handler_time_ms keeps its shards")
  void blockedOwnerWithoutHandlerTimeIsRemoved() {
    assertThat(findOwnerAfterProcessingTimeout(0)).isEqualTo("other");
  }

  private static String findOwnerAfterProcessingTimeout(int handlerTimeMs) {
    try (ScriptedStreams streams =
        new ScriptedStreams(3, Map.of("stream.group.processing.timeout", "6s"))) {
      JoinGroupRequest heartbeat =
          JoinGroupRequest.newBuilder()
              .setGroup("audit")
              .setMemberId("owner")
              .setFrom(From.EARLIEST)
              .setHandlerTimeMs(handlerTimeMs)
              .build();
      streams.putVertex("later");
      for (int second = 0; second < 20; second++) {
        streams.joinGroup(heartbeat);
        streams.joinGroup("audit", "other", From.EARLIEST);
        streams.scheduler.runFor(Scheduler.SECOND_NS);
      }
      return streams.describeGroup("audit").getShards(0).getOwner();
    }
  }

  @Test
  void heartbeatOfTheOwnerEndsRebalancingForAMemberWithoutShards() {
    try (ScriptedStreams streams = new ScriptedStreams(3, Map.of())) {
      streams.joinGroup("audit", "owner", From.EARLIEST);
      streams.joinGroup("audit", "next", From.EARLIEST);

      assertThat(streams.joinGroup("audit", "owner", From.EARLIEST).getRebalancing()).isFalse();
      assertThat(streams.joinGroup("audit", "next", From.EARLIEST).getRebalancing()).isFalse();
    }
  }
}

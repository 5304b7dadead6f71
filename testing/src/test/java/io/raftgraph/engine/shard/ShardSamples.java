package io.raftgraph.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.Envelope;
import io.raftgraph.raft.HardState;
import io.raftgraph.raft.Message;
import io.raftgraph.testing.upgrade.Samples;
import java.util.List;
import java.util.Map;

/** See {@link Samples}. */
public final class ShardSamples {
  private ShardSamples() {}

  public static void addTo(Samples samples) {
    Configuration joint = new Configuration(302, List.of(1, 2, 3), List.of(4), List.of(3, 4));
    List<Entry> entries =
        List.of(
            new Entry(202, 203, Entry.COMMAND, new byte[] {1, 2}),
            new Entry(203, 204, Entry.CONFIGURATION, joint.encode()));
    List<Message> messages =
        List.of(
            new Message.Hello(),
            new Message.VoteRequest(true, 201, 202),
            new Message.VoteReply(true, 201, false, true, false),
            new Message.VoteReply(true, 201, true, false, false),
            new Message.Append(9, 201, 202, entries, 205, 206, 207, 208, true, false, 209, 210),
            new Message.AppendReply(9, Message.AppendStatus.REJECTED, 201, 202, true, 203, 204),
            new Message.RepairRequest(9, 201, joint),
            new Message.ReadIndexRequest(201, 202, true),
            new Message.ReadIndexReply(201, 202, 203),
            new Message.TermQuery(),
            new Message.TermReply(Samples.CONFIGURATION, joint),
            new Message.TimeoutNow());
    assertThat(messages.stream().<Class<?>>map(Message::getClass))
        .as("a sample of each Raft message")
        .containsOnly(Message.class.getPermittedSubclasses());
    RaftMessageCodec codec = new RaftMessageCodec(nodeId -> 400 + nodeId, (_, _) -> {});
    for (int index = 0; index < messages.size(); index++) {
      Envelope envelope = new Envelope(5, 101, 102, 103, messages.get(index));
      samples.add(
          "RaftMessageCodec " + index + " " + envelope.message().getClass().getSimpleName(),
          output -> codec.encode(envelope, Samples.CONFIGURATION, output));
    }
    samples.add("Configuration", Samples.CONFIGURATION.encode());
    samples.add("Configuration joint", joint.encode());
    for (HardState.Stage stage : HardState.Stage.values()) {
      samples.add(
          "HardState " + stage,
          new HardState(201, 2, HardState.RecoveryReason.SUSPECT_DISK, stage).encode());
    }
    samples.add("HardState MISSING_WITNESS", HardState.NEW_GROUP.toUnconfirmed().encode());
    samples.add(
        "SystemValueCalls",
        output ->
            SystemValueCalls.writeValues(
                Map.of("key", new SystemValue(new byte[] {1, 2}, 201)), output));
    samples.add("PeerGenerationFile", PeerGenerationFile.encode(Map.of(2, 201L)));
  }
}

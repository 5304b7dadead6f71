package io.raftgraph.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.Envelope;
import io.raftgraph.raft.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RaftMessageCodecTest {
  private final Map<Integer, Long> recordedGenerations = new HashMap<>();
  private final RaftMessageCodec codec =
      new RaftMessageCodec(nodeId -> -10L * nodeId, recordedGenerations::put);

  static List<Message> createMessages() {
    Configuration configuration = new Configuration(7, List.of(1, 2, 3), List.of(9));
    List<Entry> entries =
        List.of(
            new Entry(3, 4, Entry.NO_OP, new byte[0]),
            new Entry(4, 5, Entry.COMMAND, new byte[] {1, 2}));
    return List.of(
        new Message.Hello(),
        new Message.VoteRequest(true, 1, 2),
        new Message.VoteReply(true, 3, false, true, false),
        new Message.VoteReply(false, 3, true, false, true),
        new Message.Append(1, 2, 3, entries, 4, 5, 6, 7, true, false, 8, 9),
        new Message.Append(1, 2, 3, List.of(), 4, 5, 6, 7, false, true, 8, 9),
        new Message.AppendReply(1, Message.AppendStatus.REPAIRING, 2, 3, true, 4, 5),
        new Message.RepairRequest(1, 2, configuration),
        new Message.ReadIndexRequest(1, 2, true),
        new Message.ReadIndexReply(1, 2, 3),
        new Message.TermQuery(),
        new Message.TermReply(Configuration.EMPTY, configuration),
        new Message.TimeoutNow());
  }

  @ParameterizedTest
  @MethodSource("createMessages")
  void decodeReversesEncode(Message message) {
    Envelope envelope = new Envelope(3, -5, 6, 1L << 40, message);

    assertThat(codec.decode(new WireReader(encode(envelope))))
        .usingRecursiveComparison()
        .isEqualTo(envelope);
    assertThat(recordedGenerations)
        .isEqualTo(
            message instanceof Message.TermReply ? Map.of(1, -10L, 2, -20L, 9, -90L) : Map.of());
  }

  @ParameterizedTest
  @MethodSource("createMessages")
  void damagedBytesDecodeOrThrowMalformedData(Message message) {
    SplittableRandom random = new SplittableRandom(1);
    for (int attempt = 0; attempt < 2000; attempt++) {
      byte[] bytes = encode(new Envelope(3, 5, 6, 7, message));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      WireReader reader = new WireReader(bytes, 0, bytes.length - random.nextInt(2));
      Throwable thrown = catchThrowable(() -> codec.decode(reader));
      if (thrown != null) {
        assertThat(thrown).isInstanceOf(MalformedDataException.class);
      }
    }
  }

  private byte[] encode(Envelope envelope) {
    WireWriter writer = new WireWriter();
    codec.encode(envelope, new Configuration(7, List.of(1, 2), List.of(9)), writer);
    return writer.toByteArray();
  }
}

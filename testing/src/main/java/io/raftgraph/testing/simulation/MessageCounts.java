package io.raftgraph.testing.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.raftgraph.engine.shard.RaftMessageCodec;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.Message;

/** Counts the messages between nodes, by sender and by type. */
final class MessageCounts implements Network.Observer {
  /** The type id of the sender's generation, which is the header of a batch and not a message. */
  private static final int STAMP_TYPE_ID = 0;

  private static final RaftMessageCodec CODEC = new RaftMessageCodec(_ -> 0, (_, _) -> {});

  final Multiset<Integer> bySender = HashMultiset.create();
  final Multiset<String> byType = HashMultiset.create();

  @Override
  public void onMessageSent(int senderId, int typeId, WireReader body) {
    if (typeId != STAMP_TYPE_ID) {
      bySender.add(senderId);
      byType.add(describeType(typeId, body));
    }
  }

  private static String describeType(int typeId, WireReader body) {
    return switch (typeId) {
      case 1 -> "call";
      case 2 -> "reply";
      case 3, 4, 5, 8, 9 -> "peer health";
      case 6, 7 -> "relayed batch";
      case Network.RAFT_TYPE_ID -> describeRaftMessage(CODEC.decode(body).message());
      case 11 -> "leader notice";
      case 31, 34 -> "metadata version";
      case 78, 79 -> "clock sample";
      case 124 -> "disk report";
      default -> "type " + typeId;
    };
  }

  private static String describeRaftMessage(Message message) {
    boolean isEmpty = message instanceof Message.Append append && append.entries().isEmpty();
    return "Raft " + message.getClass().getSimpleName() + (isEmpty ? ", empty" : "");
  }
}

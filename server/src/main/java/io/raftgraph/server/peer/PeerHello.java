package io.raftgraph.server.peer;

import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The first frame of a connection between nodes, sent by the dialing side.
 *
 * @param clusterId for {@link Purpose#DISCOVERY}, the sender's process id in {@link
 *     DiscoveryHistory}
 * @param senderAddress lets a receiver whose cluster map lacks the sender dial it too
 */
public record PeerHello(
    Purpose purpose,
    String clusterName,
    long clusterId,
    int senderNode,
    int receiverNode,
    int loopIndex,
    String senderAddress) {
  private static final int MAGIC = 0x50_47_46_52;

  /**
   * Must rise whenever a node can send a message, log entry or snapshot that older nodes cannot
   * read.
   */
  private static final int PROTOCOL_VERSION = 8;

  /** What a connection carries. The ordinals are part of the protocol. */
  public enum Purpose {
    /** Replication, queries and every other message that a request waits for. */
    LIVE,
    /** File transfers, which must not delay live messages. */
    BULK,
    /** One reply with the cluster map, for a node that has none. */
    DISCOVERY
  }

  byte[] encode() {
    return new WireWriter()
        .writeInt(MAGIC)
        .writeVarint(PROTOCOL_VERSION)
        .writeByte(purpose.ordinal())
        .writeString(clusterName)
        .writeLong(clusterId)
        .writeVarint(senderNode)
        .writeVarint(receiverNode)
        .writeByte(loopIndex)
        .writeString(senderAddress)
        .toByteArray();
  }

  /** Decodes a hello, or throws {@link MalformedDataException}. */
  public static PeerHello decode(WireReader input) {
    if (input.readInt() != MAGIC) {
      throw new MalformedDataException("the first frame is not a raftgraph handshake");
    }
    int version = input.readVarint32();
    if (version != PROTOCOL_VERSION) {
      throw new MalformedDataException(
          "peer protocol version is " + version + ", expected " + PROTOCOL_VERSION);
    }
    int purpose = input.readByte();
    if (purpose >= Purpose.values().length) {
      throw new MalformedDataException("unknown connection purpose " + purpose);
    }
    return new PeerHello(
        Purpose.values()[purpose],
        input.readString(),
        input.readLong(),
        input.readVarint32(),
        input.readVarint32(),
        input.readByte(),
        input.readString());
  }
}

package io.raftgraph.server.peer;

import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Optional;

/**
 * The first frame of a connection between nodes, sent by the dialing side.
 *
 * @param clusterId for {@link Purpose#DISCOVERY}, the sender's process id in {@link
 *     DiscoveryHistory}
 * @param senderAddress lets a receiver whose cluster map lacks the sender dial it too
 * @param featureRange the levels that the sender's release supports
 * @param featureLevel the level in the sender's cluster map, or 0 without one
 */
public record PeerHello(
    Purpose purpose,
    String clusterName,
    long clusterId,
    int senderNode,
    int receiverNode,
    int loopIndex,
    String senderAddress,
    FeatureRange featureRange,
    int featureLevel) {
  private static final int MAGIC = 0x50_47_46_52;

  /**
   * Separates the releases with feature levels from those up to 0.3.0, and never rises again. A
   * later release may only append fields to the hello, which this one ignores.
   */
  private static final int PROTOCOL_VERSION = 9;

  /** What a connection carries. The ordinals are part of the protocol. */
  public enum Purpose {
    /** Replication, queries and every other message that a request waits for. */
    LIVE,
    /** File transfers, which must not delay live messages. */
    BULK,
    /** One reply with the cluster map, for a node that has none. */
    DISCOVERY
  }

  PeerHello withFeatureLevel(int level) {
    return new PeerHello(
        purpose,
        clusterName,
        clusterId,
        senderNode,
        receiverNode,
        loopIndex,
        senderAddress,
        featureRange,
        level);
  }

  /**
   * Returns why the sender cannot work with a node of {@code ownRange} whose map has {@code
   * ownLevel}. The higher level of the two maps counts, because the other map is outdated.
   */
  Optional<String> findLevelConflict(FeatureRange ownRange, int ownLevel) {
    int level = Math.max(featureLevel, ownLevel);
    return featureRange.contains(level) && ownRange.contains(level)
        ? Optional.empty()
        : Optional.of(
            "the cluster has feature level %d; the release of node %d supports %s, and that of this node %s"
                .formatted(level, senderNode, featureRange, ownRange));
  }

  public byte[] encode() {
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
        .writeVarint(featureRange.min())
        .writeVarint(featureRange.max())
        .writeVarint(featureLevel)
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
          "peer protocol version is "
              + version
              + ", expected "
              + PROTOCOL_VERSION
              + "; an upgrade from release 0.3.0 or earlier must stop all nodes");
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
        input.readString(),
        new FeatureRange(input.readVarint32(), input.readVarint32()),
        input.readVarint32());
  }
}

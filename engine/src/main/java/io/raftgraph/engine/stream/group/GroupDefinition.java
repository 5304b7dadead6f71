package io.raftgraph.engine.stream.group;

import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.stream.position.GroupPosition;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * A consumer group as its coordinator stores it.
 *
 * @param startTokens the first position of each shard; empty if each shard's first owner resolves
 *     {@link GroupState#getStart}
 */
record GroupDefinition(GroupState state, List<ResumeToken> startTokens) {
  private static final int TOKENS_FORMAT_VERSION = 1;

  /**
   * Returns the position of {@code shard} until the shard stores one. A rebuild after the group's
   * creation may have lost the position together with delivered changes, so the result is then a
   * token of the former history, which is refused.
   */
  SubscribeRequest getStart(ClusterMap map, int shard) {
    if (RecoveryPlans.getLastPlanOf(map, shard).getEpoch() > state.getCreatedPlanEpoch()) {
      return GroupPosition.createFormerHistoryStart(map, shard);
    }
    return startTokens.isEmpty()
        ? state.getStart()
        : GroupPosition.createStart(startTokens.get(shard));
  }

  void writeTo(WireWriter output) {
    output.writeBytes(state.encode()).writeBytes(encodeTokens(startTokens));
  }

  static GroupDefinition readFrom(WireReader input) {
    return new GroupDefinition(
        GroupState.decode(input.readBytes()), decodeTokens(input.readBytes()));
  }

  static byte[] encodeTokens(Collection<ResumeToken> tokens) {
    WireWriter output = new WireWriter().writeByte(TOKENS_FORMAT_VERSION);
    tokens.forEach(token -> output.writeString(token.encode()));
    return output.toByteArray();
  }

  static List<ResumeToken> decodeTokens(byte[] encoded) {
    WireReader input = new WireReader(encoded);
    int version = input.readByte();
    if (version != TOKENS_FORMAT_VERSION) {
      throw new MalformedDataException("unsupported group start format version " + version);
    }
    List<ResumeToken> tokens = new ArrayList<>();
    while (input.hasRemaining()) {
      tokens.add(ResumeToken.decode(input.readString()));
    }
    return tokens;
  }
}

package io.raftgraph.engine.write;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A leader's announcement of the replicas whose votes grant a claim.
 *
 * @param witnessNodes the followers that complete a majority with the leader; empty if claims are
 *     granted only by their commit
 */
record ClaimQuorum(ClaimRound round, List<Integer> witnessNodes) {
  static final ClaimQuorum NONE = new ClaimQuorum(ClaimRound.NONE, List.of());

  /** Reads the rest of {@code input}, and returns it or {@code known}, whichever is later. */
  static ClaimQuorum decodeLatest(WireReader input, ClaimQuorum known) {
    ClaimRound round = ClaimRound.decode(input);
    if (!round.isAfter(known.round)) {
      return known;
    }
    List<Integer> witnessNodes = new ArrayList<>();
    while (input.hasRemaining()) {
      witnessNodes.add(input.readVarint32());
    }
    return new ClaimQuorum(round, witnessNodes);
  }

  void encode(WireWriter output) {
    round.encode(output);
    for (int index = 0; index < witnessNodes.size(); index++) {
      output.writeVarint(witnessNodes.get(index));
    }
  }
}

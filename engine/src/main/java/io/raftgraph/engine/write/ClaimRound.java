package io.raftgraph.engine.write;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * A period of one leader's term in which it grants claims together with one fixed set of witnesses.
 *
 * <p>Only a {@link ClaimQuorum} announces a round, and only after every claim that was granted in
 * an earlier round is committed. So whoever knows a round may forget the claims of earlier ones.
 */
record ClaimRound(long term, long number) {
  /** Precedes all rounds. No replica votes in it. */
  static final ClaimRound NONE = new ClaimRound(0, 0);

  static ClaimRound decode(WireReader input) {
    return new ClaimRound(input.readVarint(), input.readVarint());
  }

  void encode(WireWriter output) {
    output.writeVarint(term).writeVarint(number);
  }

  boolean isAfter(ClaimRound other) {
    return term != other.term ? term > other.term : number > other.number;
  }
}

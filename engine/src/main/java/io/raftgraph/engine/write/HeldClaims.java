package io.raftgraph.engine.write;

import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The uncommitted claims of the latest round in which one or more replicas have voted. */
record HeldClaims(ClaimRound round, List<RequestIdentity> claims) {
  static final HeldClaims NONE = new HeldClaims(ClaimRound.NONE, List.of());

  /** Reads the rest of {@code input}. */
  static HeldClaims decode(WireReader input) {
    ClaimRound round = ClaimRound.decode(input);
    List<RequestIdentity> claims = new ArrayList<>();
    while (input.hasRemaining()) {
      claims.add(RequestIdentity.decode(input));
    }
    return new HeldClaims(round, claims);
  }

  void encode(WireWriter output) {
    round.encode(output);
    claims.forEach(claim -> claim.encode(output));
  }

  /**
   * Only the later round can have granted claims that are uncommitted. A grant needs all voters of
   * its round, so if the result has several bodies of an id, none of them was granted.
   */
  HeldClaims mergeWith(HeldClaims other) {
    if (round.equals(other.round)) {
      return new HeldClaims(round, Stream.concat(claims.stream(), other.claims.stream()).toList());
    }
    return round.isAfter(other.round) ? this : other;
  }
}

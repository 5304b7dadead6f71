package io.raftgraph.engine.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HeldClaimsTest {
  @Test
  void laterRoundReplacesTheBodyThatAFormerWitnessHolds() {
    HeldClaims former = createClaims(new ClaimRound(3, 7), 1);
    for (ClaimRound laterRound : List.of(new ClaimRound(3, 8), new ClaimRound(4, 1))) {
      HeldClaims later = createClaims(laterRound, 2);
      assertThat(former.mergeWith(later)).isEqualTo(later);
      assertThat(later.mergeWith(former)).isEqualTo(later);
    }
  }

  @Test
  void claimsOfOneRoundAreUnited() {
    ClaimRound round = new ClaimRound(3, 7);
    assertThat(createClaims(round, 1).mergeWith(createClaims(round, 2)).claims()).hasSize(2);
  }

  private static HeldClaims createClaims(ClaimRound round, int bodyHash) {
    return new HeldClaims(round, List.of(new RequestIdentity(new RequestKey(1, 1), bodyHash, 0)));
  }
}

package io.raftgraph.testing.simulation;

import io.raftgraph.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/**
 * Open bugs that have no scripted test. Any change of the engine gives a seed another run, so a
 * pass does not show a fix.
 */
final class FailingSeedsTest {
  @Test
  @ExpectedFailure("two reboots just after a move can leave a shard without a leader")
  void shardElectsALeaderAfterAMoveAndTwoReboots() {
    Focus.MIXED.runSeed(210_940, new Coverage());
  }

  @Test
  @ExpectedFailure("a move can wait for a node that was removed")
  void noMoveWaitsForARemovedNode() {
    Focus.MIXED.runSeed(212_291, new Coverage());
  }
}

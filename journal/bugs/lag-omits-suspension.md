# `lag_ms` omitted a suspension of the machine (open if the wall clock stops too)

- Found by: reviewer of the promises (model).
- Showed as: In the simulator, a cut-off follower whose clocks had stopped for 5 s reported less than 5 s.
- Cause: A follower measures its lag by its monotonic clock, which a hypervisor or a suspend to memory can stop.
- Fix: The lag [includes the forward steps of the wall clock](../suspended-machines.md), and an index needs a round from after the last one. While all clocks stay behind, no fix is possible for a read that asks no other node:
  the node's state after the suspension equals its state before. `max_lag_ms: 0` and leader reads ask a majority, and are correct.
- Test: `ReadConsistencyTest.reportedLagIncludesASuspensionAfterWhichTheWallClockIsRight`, `IndexConsistencyTest.isolatedIndexCoversNoFollowerReadAfterASuspension`.
  `reportedLagIncludesASuspensionOfTheMachine` is an expected failure.

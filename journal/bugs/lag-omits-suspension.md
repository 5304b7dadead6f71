# `lag_ms` omits a suspension of the machine (open)

- Found by: reviewer of the promises (model).
- Showed as: In the simulator, a cut-off follower whose clocks had stopped for 5 s reported less than 5 s.
- Cause: A follower measures its lag by its monotonic clock, which a hypervisor or a suspend to memory can stop.
- Fix: None is possible for a read that asks no other node. With all its clocks stopped, the node's state after the suspension equals its state before, so it gives the same answer. `max_lag_ms: 0` and leader reads ask a majority, and are correct.
- Test: `ReadConsistencyTest.reportedLagIncludesASuspensionOfTheMachine`, as an expected failure.

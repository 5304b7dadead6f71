# `status` right after `admin init` showed a shard without a leader

- Found by: the test suite, once, on a busy machine.
- Showed as: 63 of 64 shards had a leader. One node led 7 shards and was a candidate in two.
- Cause: By that output, a node had started late, and `status` ran while it took over its shards. This is an inference; the failure was not reproduced.
- Fix: `admin init` waits up to 15 s for the preferred leaders.
- Test: `OperationsIT.initReturnsWhenEveryShardHasALeader`, which hits the race only rarely.

# `status` right after `admin init` showed a shard without a leader

- Found by: the test suite, once, on a busy machine.
- Showed as: 63 of 64 shards had a leader. One node led 7 shards and was a candidate in two.
- Cause: A node had started late, and `status` ran while it took over its shards.
- Fix: `admin init` waits up to 15 s for the preferred leaders. The first version omitted the metadata group.
- Test: `InitCommandTest` scripts the transfer. `OperationsIT.initReturnsWhenEveryShardHasALeader` hits the race only rarely.
- Measured: 8 clusters of 3 nodes and 64 shards, at a load average of 124 to 167 on 32 cores; in 4, one node was paused during the command.
  Once every group had a leader and all replicas, 7 clusters still had 13 to 21 transfers to make. From then until the command ended,
  10 of 135 statuses showed a group without a leader. In the 2 s afterwards, 0 of 190 did.
- Cost: 1.3 to 4.9 s in those runs, including the exit of the command. One integration test runs a successful `admin init`, so the test suite pays it once.
- Limit: `cluster create` does not wait, so a `status` right after it can show such a transfer. Every test cluster would pay that cost.

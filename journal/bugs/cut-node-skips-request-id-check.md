# A briefly isolated node skipped the request id check

- Found by: independent tester (model).
- How it showed: After an isolation of 0.6 s, 37 of 60 reused ids were applied, although every shard had a majority.
- Cause: The node took its own isolation for an outage of the home shard. The deciding shard counted as reachable because its connections were still open.
- Fix: A probe pings all nodes, and a skip needs a deciding shard whose majority answered the same pings. The time without a leader
  restarts while the home shard's majority is silent, so a long isolation causes no skip after it has ended.
- Test: `RequestIdReuseTest.isolatedCoordinatorSkipsNoClaim`.
- Cost: During an outage, one ping per node instead of per replica every 500 ms.
- Limit: A node that reaches a deciding shard's majority but not the home shard's cannot distinguish that from an outage, and skips.
  This needs shards on different nodes; `reused-request-id-applied.md` has the open case.

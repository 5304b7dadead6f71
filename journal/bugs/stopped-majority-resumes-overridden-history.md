# Stopped replicas resumed a replaced history while the survivor was down

- Found by: independent tester of the override (model).
- Showed as: A stale leader read, 5 of 5 acknowledged writes lost when the survivor returned, and a permanent half edge.
- Cause: Only a Raft message of its own group superseded a replica, although other nodes knew the new epoch.
- Fix: Nodes relay the leader terms of overridden shards (`EpochNotices`). A replica of an earlier epoch stops serving and voting,
  and keeps its log. A shard refuses the mirrors of an epoch that it knows to be replaced.
- Test: `ReplacedHistoryTest`.
- Cost: The shard waits for the survivor or another override. Each node sends one message per second to each replica of an overridden shard.
- Second fix: The other nodes held the epoch only in memory, so the old replicas resumed once all of those had restarted. Each node now stores it
  (`EpochFile`). The metadata group cannot, because it often loses its majority together with the shard.
- No fix exists if the old replicas reach no node that has learned of the override (an expected failure in the same test). They have the same disks
  and receive the same messages as without the override, and a majority must then elect a leader.

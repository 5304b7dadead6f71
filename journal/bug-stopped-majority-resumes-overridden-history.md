# Stopped replicas resumed a replaced history while the survivor was down

- Found by: independent tester of the override (model).
- Showed as: A stale leader read, 5 of 5 acknowledged writes lost when the survivor returned, and a permanent half edge.
- Cause: Only a Raft message of its own group superseded a replica, although other nodes knew the new epoch.
- Fix: Nodes relay the leader terms of overridden shards (`EpochNotices`). A replica of an earlier epoch stops serving and voting,
  and keeps its log. A shard refuses the mirrors of an epoch that it knows to be replaced.
- Test: `ReplacedHistoryTest`.
- Cost: The shard waits for the survivor or another override. Each node sends one message per second to each replica of an overridden shard.
- Open: The other nodes hold the epoch in memory. If no reachable node that has learned it is still running, the old replicas resume
  (an expected failure in the same test). Storing it in the metadata group would narrow this, and was not tried.
  If the old replicas and the survivor are the whole cluster, nothing can inform them.

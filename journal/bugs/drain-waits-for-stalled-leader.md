# Draining a node with a stalled disk waited for a write in each shard that it led

- Found by: independent tester of the operator's tools (model).
- Showed as: `admin drain` was incomplete after 60 s, and completed after one put.
- Cause: A node uses a map only after storing it, so the leader never saw the move. Without a new entry, `DiskLagMonitor` saw no lag either.
- Fix: If storing the metadata takes 2 to 3 s, each leader on the node logs an empty entry. If its WAL stalls too, it then transfers its leadership.
  Using the map before it is stored was rejected: a restart with the older map would delete a replica that had moved to the node.
- Test: `StalledDiskTest.drainEmptiesTheLeaderOfAnIdleShard`. Its first version passed without the fix, because simulated consumers logged pins.
- Limit: The node's own map stays stale, so an `admin` command that waits through it can time out.

# With one replica, a restored `init.nonce` founded its shards again, empty

- Found by: independent membership tester (model).
- Showed as: A node returned to a copy of its directory from before the cluster existed. A leader read of a saved vertex answered `found: false`.
- Cause: A [resumed founding](interrupted-init.md) relies on a unanimous election, which a lone voter wins by itself.
- Fix: With one replica, only the process that made a nonce founds with it. After a restart, the node refuses that `Init`, and joins through a seed as an emptied node.
  A check of the witness was rejected, because a reboot erases it.
- Cost: With one replica, `admin init` did not end if a node restarted before it had the map, and another accepted that map. Its disk then equals the
  restored copy, and its peers need not have seen the lost writes. [A record on the peers](lone-replica-restarts-during-init.md) now distinguishes the two.
- Test: `ClusterLifecycleIT.loneReplicaThatReturnsToItsPreparedDiskDoesNotStartEmpty`.

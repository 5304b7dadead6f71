# With one replica, a node that restarted or lost its disk during `admin init` founded no group

- Found by: developer (model), as the cost of [an earlier fix](restored-nonce-founds-empty-shard.md).
- Showed as: The node's shards never got a leader, and the empty cluster had to be wiped.
- Cause: A node could found its groups and save writes without any peer knowing. Its next process could thus not tell a missed `Init` from lost writes.
- Fix: With one replica, only the lowest node founds its groups at `Init`; the others first fetch the map from a peer. Each process that created the
  cluster remembers to which processes it has sent the map (`DiscoveryHistory`). A restarted node founds its groups if all other nodes confirm
  that it is the first process of its node to ask, and that the map is the first. No earlier process can then have run a replica.
- Rejected: A confirmation by the lowest node alone. A node that is cut off from it can join through another seed and save writes after `force-leader`.
- Test: `ClusterLifecycleIT.nodeThatRestartsDuringInitStillFoundsItsGroups` and `nodeThatLosesItsDiskDuringInitStillFoundsItsGroups`. For safety,
  `emptiedNodeFoundsNoGroupIfAnyNodeMayHaveSentItTheMap`, `emptiedLowestNodeFoundsNoGroup` and `loneReplicaThatReturnsToItsPreparedDiskDoesNotStartEmpty`.
- Cost: With one replica, `Init` waits for the next poll, up to 0.5 s, and times out if the nodes do not reach each other. A seed's reply has two more fields.
- Limit: The cluster must still be wiped if a second node restarts too, or if the node fails between receiving and storing the map.
  `nodeFoundsItsGroupsIfAllNodesRestartDuringInit` is an expected failure. For a restart of all nodes, no safe fix exists: the disks
  equal those of a cluster that completed the command, saved writes, and returned to copies from that moment.

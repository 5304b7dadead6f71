# Retry time needed nodes that writes do not need

- Found by: independent testers (model), on real processes.
- Showed as: After a restart without the dedicated index nodes, or of the survivor of `force-leader`, running clients and Cypher could not write, and request outcomes never expired.
- Cause: A node reported retry time only after it had sampled a majority of all nodes of the map.
- Fix: For retry time alone, 5 s with a `ServingQuorum` also suffice: most nodes that may hold replicas, or most members of the last plan if one of them leads a rebuilt group.
- Rejected: counting only those nodes for every time. Two wrong clocks of six could then make TTLs delete early. Also rejected: any shard's majority, which is 2 clocks of 30.
- Test: `ServingQuorumTest`.
- Cost: If all clocks of such a quorum are ahead, retry time follows them. Writes wait for about 6 s after the restart. Deletion time still waits for a majority of all nodes.

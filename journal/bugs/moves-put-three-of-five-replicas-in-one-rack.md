# Moves put three of five replicas in one rack

- Found by: independent tester (model), by reading `MovePlanner`.
- Showed as: With five replicas in three racks, a rebalance or the replacement of a dead node left shards with three replicas in one rack, whose loss would stop them. `status` then advised a rebalance, which changed nothing.
- Cause: The planner counted only the racks that a shard spans, which is three for both 2+2+1 and 3+1+1.
- Fix: It compares the shard's replica counts in the old and the new rack. A rebalance never concentrates a shard, and an evacuation does so only if no other node can take the replica.
- Test: The `MovePlannerTest` cases whose names end in `ThreeOfFiveReplicas`.

# Two concurrent `admin init` commands put the nodes into two clusters

- Found by: independent tester of the override (model).
- Showed as: Both commands failed with "already in a cluster", and one node had another cluster id.
- Cause: Each command sent its map to all nodes at once, and each node took the first.
- Fix: The node with the lowest id gets the map first, and the others only after it has accepted.
- Test: `ClusterInitializerTest`.
- Cost: The command waits for two engine starts in sequence.
- Limits: Concurrent commands whose lists have different lowest nodes are not ordered.

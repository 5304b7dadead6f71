# Two concurrent `admin init` commands put the nodes into two clusters

- Found by: independent tester of the override (model).
- Showed as: Both commands failed with "already in a cluster", and one node had another cluster id.
- Cause: Each command sent its map to all nodes at once, and each node took the first.
- Fix: The node with the lowest id gets the map first, and the others only after it has accepted. That orders only equal lists of nodes, so `PrepareInit` also reserves a node for its list for one minute.
- Test: `ClusterInitializerTest`, `ClusterLifecycleIT.initIsRefusedWhileACommandWithOtherNodesHasPreparedOneOfItsNodes`.
- Cost: The command waits for two engine starts in sequence. Two commands with different lists can both fail, and a corrected list can have to wait a minute.
- Limits: A command that is paused for over a minute between its two steps loses its reservation.

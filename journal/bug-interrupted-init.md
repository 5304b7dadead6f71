# An interrupted `admin init` left groups that never elected

- Found by: independent tester of the known issues (model).
- Showed as: Groups without a founder stayed `RECOVERING`, and the command could not be repeated.
- Cause: Nodes that missed `Init` joined as if they had lost their disks.
- Fix: The map holds the nonces of `PrepareInit`. A process that finds its own in a seed's first map is older than the cluster,
  and founds its replicas. If all nodes of a group also restart before that, nothing distinguishes them from wiped ones; the
  cluster is still empty then, and must be wiped.
  A nonce on disk would not do: a node that returns to a copy of that disk would found its replicas a second time.
- Test: `ClusterLifecycleIT`; its `nodeThatRestartsDuringInitStillFoundsItsGroups` is expected to fail.

# After a refused `admin init` and a restart, the new cluster expired no edge for 10 minutes

- Found by: independent membership tester (model).
- Showed as: An edge with a TTL of 2 s stayed readable until 10 minutes after the second, successful command.
- Cause: A restarted process reused the stored nonce for the second command. So every node resumed a creation that might be old, and
  waited as after the downtime of all nodes.
- Fix: Each process answers `PrepareInit` with a nonce of its own. `init.nonce` also keeps the earlier ones; otherwise a refused repetition
  would keep an interrupted command from ending.
- Test: `ClusterLifecycleIT.initAfterAnAbandonedOneAndARestartCreatesAClusterThatExpiresEdges`.

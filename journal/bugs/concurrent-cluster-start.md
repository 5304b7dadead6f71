# Two `cluster start` commands lost a pid

- Found by: independent membership tester (model).
- Showed as: `cluster stop` left a node running.
- Cause: Each wrote back its own copy of `cluster.json`.
- Fix: A start locks `cluster.lock` and reads the pids again.
- Test: `ClusterLifecycleIT`.

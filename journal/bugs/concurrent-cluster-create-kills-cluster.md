# Two `cluster start` commands on a new directory both failed

- Found by: independent tester of the operator's tools (model).
- Showed as: One command killed the nodes that the other had started, in 4 of 6 attempts.
- Cause: The check for an existing cluster and its creation ran without a lock.
- Fix: A command that may create the cluster holds `start.lock` throughout.
- Test: `ConcurrentClusterStartIT`.

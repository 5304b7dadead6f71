# Repeating a completed `remove-node` failed

- Found by: independent tester of the known issues (model).
- Showed as: `the cluster has no node 4`, exit code 1.
- Cause: The command drains first, which refused every unknown id.
- Fix: The map lists removed ids, and draining one does nothing. A mistyped id is still an error.
- Test: `ClusterLifecycleIT`.

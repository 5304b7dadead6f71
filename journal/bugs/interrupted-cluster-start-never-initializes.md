# After an interrupted creation, `cluster start` reported success

- Found by: independent tester of fixes (model).
- Showed as: Exit code 0 and a warning about a node with data, which did not exist. Writes got `UNAVAILABLE`.
- Cause: `cluster.json` precedes the initialization.
- Fix: If all nodes run and none has a cluster map, the command fails and names the remedies.
- Test: `ClusterLifecycleIT.startCommandFailsIfNoNodeIsInACluster`.

# A running node did not notice that its witness was deleted

- Found by: independent tester of the assumptions (model).
- Showed as: After /dev/shm was cleaned, a process restart acted as a reboot, and writes got `NO_QUORUM`.
- Cause: The node went on writing to the unlinked files.
- Fix: `WitnessMonitor` recreates the directory and both files within a second, or reports why it cannot. A witness that a failed
  sync has deleted stays deleted.
- Test: `ClusterLifecycleIT`.

# Each restart postponed the erasure on a cut-off index node

- Found by: independent tester (model), by reading the code.
- Showed as: An isolated index node that restarted more often than `log.retention.time` kept erased properties in its checkpoints forever.
- Cause: The timeout was measured in monotonic time from the installation of a part, and loading a checkpoint is an installation.
- Fix: A checkpoint stores the cluster's uptime at which its part was last updated. That needs no wall clock. An unchanged shard's file is not rewritten,
  so a loaded part gets 5 s to prove that it is current.
- Test: `IndexLifecycleTest.restartsOfAnIsolatedNodeDoNotPostponeTheErasure`.

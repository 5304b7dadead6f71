# Replacing nodes or disks in turn lost the retained stream

- Found by: independent membership and storage testers (models).
- Showed as: Every check passed before each step, and 129 of 600 changes remained.
- Cause: A rebuilt replica votes before its backfill. Only moves compared its first index with the floor.
- Fix: `status` reports the backfill, `QuorumProbe` does not count such a replica, and `replace-node` waits for it.
- Test: `SafeToStopTest`.
- Cost: A replacement, or a restart that needed a snapshot, takes as long as its backfill.

# A path `MERGE` loses its lock between two phases

- Found by: an independent tester (model), on the development branch. No release has it.
- Showed as: a path `MERGE` ended with `PARTIALLY_APPLIED` and left its node, and a later one created another. Once, no fault was injected.
- Cause: a lock ends with its leader's term, and the commit did not acquire it again. A planned transfer reproduces it. The balancer makes such transfers
  by itself, which probably explains the run without a fault; four further runs without transfers did not repeat it.
- Fix: a commit that cannot be run again renews its locks, checks that no other merge has created the pattern, and sends the refused parts again.
  [The design](../merge-without-key.md#a-lost-lock) says what remains.
- Test: `LostLockTest`.
- Cost: up to four more rounds of requests, only after a lost lock.

# One full follower refuses the puts of all its shards

- Found by: independent tester of the known issues (model).
- Showed as: 20 of 20 puts got `STORAGE_FULL`, although a majority had space.
- Cause: Admission refuses if any running replica is below its reserve or at its memory limit.
- Fix: Open by choice; a fix is possible. Admitting the puts would use up the follower's reserve, after which it can neither
  checkpoint nor vote. It would have to stop replicating, and then miss the deletes that free its space. Replicas also fill at the
  same rate, so the shard would lose its redundancy just before it fills anyway. The refusal is explicit and loses nothing, and
  stopping that node ends it.
- Test: `FullFollowerTest`, as an expected failure.

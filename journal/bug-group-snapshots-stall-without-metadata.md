# A group's queued snapshots wait for the metadata group (open)

- Found by: independent tester of fixes (model).
- Showed as: While that group had no majority, a Java member began 0 of 6 healthy shards, and a Python member 1.
- Cause: A regression of [the check before a discard](bug-removed-member-discards-shard.md): the member subscribes again without a token, which needs the group's definition.
- Fix: None attempted. The check stays, because the bug that it prevents loses derived data. Untried: verify the epoch on the shard alone.
- Test: `GroupExpiryTest.claimIsRepeatedWithoutTheMetadataGroup`, as an expected failure.

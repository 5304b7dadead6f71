# A member that does not follow is removed while it waits for an unavailable shard (open)

- Found by: independent tester of fixes (model).
- Showed as: Three removals in 20 s, with a processing timeout of 3 s.
- Cause: An unavailable shard has no pending work, so later writes to the ended shards count against their owner.
- Fix: None. The coordinator cannot tell this member from a [blocked one](blocked-member-keeps-ended-shard.md), and the removal lets other members deliver those writes.
- Test: `GroupProgressTest.endedShardDoesNotCountWhileItsOwnerWaitsForAnUnavailableOne`, as an expected failure.

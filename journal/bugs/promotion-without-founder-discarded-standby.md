# A promotion that was repeated without its lowest node discarded the standby

- Found by: independent archive tester (model).
- Showed as: The repetition failed. When the lowest node returned, the others deleted their staged files, and no shard got a leader.
- Cause: The repetition revoked the first run's files but not its nonces, so the nodes accepted that run's map from a seed. The reservation of `PrepareInit` refused the repetition only afterwards.
- Fix: A node that a later run has taken over ignores the earlier run's map, and a restore does not wait for the reservation of another. See [the options](../restore-runs.md#a-repetition-without-the-lowest-node).
- Test: `RestoreRunTest.repetitionWithoutTheLowestNodeIgnoresTheMapOfThatNode`.
- Cost: The node that has the first run's map must be emptied before it can join.

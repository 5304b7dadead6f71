# A blocked member that does not follow kept its ended shard

- Found by: independent tester of fixes (model).
- Showed as: The application blocked at the end of an idle shard. Its other shard's new changes reached no member in ten processing timeouts.
- Cause: A regression of [the exemption of ended shards](ended-shard-evicts-working-member.md): no shard of that member was timed.
- Fix: Ended shards count again if their owner's other shards have no pending work.
- Test: `GroupProgressTest.endedShardCountsIfItsOwnerIsBlockedWithoutOtherWork`.

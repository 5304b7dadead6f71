# A rebuild undid acknowledged `wait_for: SOURCE` writes that its survivor held

- Found by: independent tester (model), by reading `LinkCopy`.
- Showed as: After `admin force-leader`, an acknowledged edge was gone and a deleted one was back, although the remaining replica had applied both writes.
- Cause: The rebuild emptied its outboxes and let each intact shard win. That assumed that an undelivered mirror is unacknowledged.
- Fix: The rebuild first delivers the mirrors that it knows to be committed (`OutboxDelivery`).
- Limit: A mirror in the survivor's unconfirmed tail is still dropped, because the target may have received another one with its version.
- Test: `WaitForSourceRebuildTest.savedChangesInTheOutboxOfTheSurvivorAreKept`.

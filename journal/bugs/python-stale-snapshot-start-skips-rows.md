# A Python member skipped whole snapshots after an outage of the metadata group

- Found by: independent tester of fixes (model).
- Showed as: 6 of 8 groups got no row of 3 shards, and acknowledged past them.
- Cause: A regression of [the check before a discard](removed-member-discards-shard.md). It subscribed again at the position of the latest request, which a reconnection had advanced.
- Fix: The position before `SNAPSHOT_BEGIN` is bound to that batch.
- Test: `test_stale_snapshot_begin_is_requested_again_after_a_reconnection`.

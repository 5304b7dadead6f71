# A Python member could deliver the `SNAPSHOT_BEGIN` of a revoked shard

- Found by: code review (model).
- Showed as: After a join that revoked a shard, its batches stayed deliverable for one loop iteration. No application was seen to receive one.
- Cause: The join renewed `session_deadline_s` at once, but a new task discarded the batches.
- Fix: `_apply_assignments` stops the subscription itself.
- Test: `test_join_that_revokes_shards_discards_their_batches_without_yielding`.

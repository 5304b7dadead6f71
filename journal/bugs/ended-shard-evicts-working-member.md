# A working member that does not follow was removed because one of its shards had ended

- Found by: independent client tester (model).
- Showed as: While writes continued, a member that acknowledged each batch of its other shard was removed after the processing timeout.
- Cause: The changes after a stream's end counted as its owner's pending work.
- Fix: Both clients list such shards in the new field `ended_shards` of `JoinGroup`, and the coordinator keeps them with the session. A shard that is being released is not listed, so a blocked `onRevoked` still times out.
- Rejected: Reading the ended shard again, which could prevent the member's end.
- Test: `GroupExpiryTest.laterChangesOfAnEndedShardDoNotRemoveItsOwner`.
- Cost: Released clients do not send the field, and released nodes ignore it in gRPC.

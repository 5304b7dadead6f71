# A group's queued snapshots waited for the metadata group

- Found by: independent tester of fixes (model).
- Showed as: While that group had no majority, a Java member began 0 of 6 healthy shards, and a Python member 1.
- Cause: A regression of [the check before a discard](removed-member-discards-shard.md): the member subscribes again without a token, which needed the group's definition.
- Fix: If the shard already stores the epoch and the coordinator does not answer in 200 ms, the shard's leader verifies the epoch. A next owner builds no state before its claim has reached that leader.
- Rejected: Asking only the shard, which learns of a removal later than the coordinator. The usual timeout of 5 s, after which the member would find its claim too old again.
- Test: `GroupExpiryTest.claimIsRepeatedWithoutTheMetadataGroup` and `shardAloneVerifiesARepeatedClaimWithinASecond`. On six processes with two killed, each client
  finished 1 of 6 healthy shards before and all 6 afterwards, as it did with the two paused.
- Cost: One more call to a replica for a subscription without a start field.
- Not covered: The first claim of an epoch needs the metadata group, as in 0.2.0. During the outage, a snapshot begins only once the handler takes its first batch within 1 s of the request.

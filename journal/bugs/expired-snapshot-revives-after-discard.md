# A group's expired token resumed after a member had discarded its state

- Found by: independent tester (model).
- Showed as: The last holder of a snapshot was paused for over a lease. A member got `TOKEN_EXPIRED`, discarded its index and crashed. The holder returned,
  and the next owner continued in the middle of the rows: 5,152 of 6,000 vertices.
- Cause: A regression of [this fix](dead-snapshot-holder-stalls-consumer.md), whose expiry was not in the log. Log tokens had a like fault, seen only in the simulator:
  a lagging replica that had not applied the retention floor served the next owner.
- Fix: `LostSnapshotCheck` commits the deletion of the pin before it answers a consumer. A replica that has not applied an owner's claim waits for a read index
  before it serves changes, as it already did for rows. The index then had 6,000 vertices in 4 of 4 runs.
- Rejected: A deletion by the probes that describe a group. The pin also holds the log for a member that has received all rows.
- Test: `SnapshotMoveTest.returningHolderServesASnapshotOnlyIfNoConsumerSawItExpire` and `StreamPinTest.expiredLogTokenOfAGroupDoesNotResumeOnALaggingReplica`.
- Cost: One more byte in a fetch request, and usually one round trip when a new owner starts on a follower.
- Not covered: Without a group, a replica that lags by less than `stream.lag.max` can still serve a token that another has just refused.

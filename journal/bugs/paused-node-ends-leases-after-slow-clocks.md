# A paused node ended snapshot leases after the other clocks were behind

- Found by: independent clock tester (model).
- Showed as: `TOKEN_EXPIRED` for connected consumers, in 3 of 4 runs. One node was paused while two clocks were 5 minutes behind for 65 s, and resumed after their correction.
- Cause: The backward step lowered the leases, and the nodes then adopted the resumed node's expiry time without the delay. Two other places compared a pin with cluster time: a pin from clocks that were ahead escaped `stream.snapshot.time.max`, and a move took a snapshot for abandoned after an outage.
- Fix: `SnapshotPinAges` measures leases with the monotonic clock, and counts no time without a leader. A creation time does not follow clocks that are behind.
- Test: `StreamPinTest.nodeThatMissedABackwardClockStepEndsNoLease` and `maximumTimeAppliesToASnapshotFromClocksThatWereAhead`; `SnapshotMoveTest.lastHolderOfASnapshotWaitsForItsConsumerAfterAnOutage`.
- Cost: After a restart of the last holder, a move waits half a lease for an abandoned snapshot.

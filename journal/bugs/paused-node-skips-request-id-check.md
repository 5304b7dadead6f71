# Reused ids were applied just after an outage of their home shard

- Found by: independent tester of the core (model).
- Showed as: 10 of 10 reused ids were applied by a node that had been paused, although every shard had a majority. Without a pause, 36 of 120 were applied right after the recovery.
- Cause: `RequestIdClaims` skipped a claim on the evidence of earlier probes alone.
- Fix: An outage without a recent probe is measured again, and each write gives its own claim up to 20 ms. Ending the outage with any acknowledged write was tried and undone: 17 of 120 were still applied, probably because each loop has its own state.
- Test: `RequestIdReuseTest.idsAreCheckedAsSoonAsAnOutageHasEnded`.
- Second find: With 24 ms between nodes, another tester (model) saw 16 of 180 applied right after the recovery. Pings to a node that is marked as disconnected fail, so only the next probe showed its return. A reconnection now renews the ping, an election ends the outage, and the wait grows by six measured round trips. The script then applied 0 of 120. One of the four cases of `idsAreCheckedOnceAPausedMajorityAcknowledgesAWriteOnASlowNetwork` fails without this.
- Open: A node cannot know of a recovery before a message of the recovered nodes reaches it. Until then it sees what it sees in a lasting outage, in which it [must apply the write](reused-request-id-applied.md). `slowClaimIsAwaitedJustAfterAnOutage`, whose network slows down at the moment of the recovery, is an expected failure.
- Cost: While its id's home shard is down, a write with a caller's own id takes up to 20 ms and six round trips more.

# Reused ids were applied just after an outage of their home shard

- Found by: independent tester of the core (model).
- Showed as: 10 of 10 reused ids were applied by a node that had been paused, although every shard had a majority. Without a pause, 36 of 120 were applied right after the recovery.
- Cause: `RequestIdClaims` skipped a claim on the evidence of earlier probes alone.
- Fix: An outage without a recent probe is measured again, and each write gives its own claim up to 20 ms. Ending the outage with any acknowledged write was tried and undone: 17 of 120 were still applied, probably because each loop has its own state.
- Test: `RequestIdReuseTest.idsAreCheckedAsSoonAsAnOutageHasEnded`.
- Open: With 24 ms between nodes, another tester (model) saw 16 of 180 applied right after the recovery, none a second later, and none with 0.2.0. No timeout tells a slow claim from an outage, but a longer one would narrow this at the cost of latency during outages. `slowClaimIsAwaitedJustAfterAnOutage` is an expected failure.
- Cost: While its id's home shard is down, a write with a caller's own id takes up to 20 ms more.

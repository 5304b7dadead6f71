# A node that was paused during an outage applied reused ids after it

- Found by: independent tester of the core (model).
- Showed as: 10 of 10 reused ids were applied, although every shard had a majority.
- Cause: `RequestIdClaims` trusted probes from before the pause.
- Fix: An outage without a recent probe is discarded and measured again. An acknowledged write also ends the outage of its shard: without a pause, 36 of 120 reused ids were applied before the next probe.
- Test: `RequestIdReuseTest.nodeThatWasPausedDuringAnOutageChecksIdsAfterIt` and `acknowledgedWriteEndsTheOutageOfItsShard`.

# A reused request id was applied while its home shard failed over

- Found by: independent tester (model).
- How it showed: Under random faults 313 of 4,127 reused ids were applied, 27 although an attempt got `REQUEST_ID_REUSED`.
- Cause: A claim was answered before its commit and skipped after 500 ms, and a refusal was not logged.
- Fix: Claims and refusals are committed first, and a write waits through a failover. It skips the claim only if the home shard has no working majority.
  A first version waited 2 s before any skip, which failed writes with a 200 ms timeout to healthy shards. Pings to the home shard's nodes now
  distinguish a failover from a lost majority within three eighths of the timeout.
- Test: `RequestIdReuseTest`. `claimWaitsForASlowHomeShardAndSurvivesARestart` replaces a test that required the answer before the commit.
- Cost: One more serial commit for a caller's own id (see `request-id-reuse.md`). Such a write also waits for a failover of its home shard.

## Still open

- **No majority in the home shard.** A deciding shard cannot distinguish a first use from a reuse whose only records are unreachable.
  Refusing both would break P5 for correct clients, so it applies both. `reusedIdIsRefusedWhileItsHomeShardIsDown` is expected to fail.
- **A request that is refused before its claim,** as with `OVERLOADED`, leaves the id free. A claim needs a log entry and memory, which is what
  the refusal protects, and a request that never arrived cannot claim anything either. Nothing of it is applied, and if another request
  then takes the id, its retry gets `REQUEST_ID_REUSED`. So at most one of the two takes effect.

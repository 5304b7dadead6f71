# A backfilling leader that could evict no segment never shrank its log

- Found by: developer (model), by reading the code.
- Showed as: In the simulator, with one follower down, the floor had not moved after 11 minutes at `disk.reserve`.
- Cause: Only a refused copy marked the backfill as paused, and no copy is attempted below one segment of spare space. That leader also counted no puts of the shortage.
- Fix: The pause is computed from the current spare space, so it cannot be stale either. Puts during it count as [deferred bytes](failover-at-reserve-refuses-puts.md).
- Test: `BackfillingLeaderTest.lastingShortageWithoutEvictionExpiresChangesAtTheNextPut` and `putsThatReachedTheReserveExpireChangesOnceTheShortageHasLasted`.
  The first version of the latter wrote larger values. A deleted WAL file then raised the disk above its reserve, so nothing had to expire.

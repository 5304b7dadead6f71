# `from_time_ms` was refused although no later change was deleted

**Found by** an independent tester (model). A quiet shard answered `TOKEN_EXPIRED` for a time after its last expired change.

**Cause.** The start of the log has the time of the last deleted entry, which may hold no change.

**Fix.** The floor stores the time of the position at which it last expired a change, and any later time starts at the floor.

**Tests.** `StreamFailureTest.startFromATimeAfterTheLastExpiredChangeIsAccepted`.

**Cost.** 8 more bytes in `retention/floor`. A floor of 0.2.0 has no time, and behaves as before until it expires a change.

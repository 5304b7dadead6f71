# A shard that committed nothing failed writes to other shards

**Found by** an independent tester (model), by reading the callers of the new bound on deferred calls. The bound was not released yet.

**Symptom.** A shard had a leader but no majority of working disks. Once 32 MiB of calls waited for that leader, each write whose `request_id` had its home there
failed with `OVERLOADED` until the stall ended, although its own shard was healthy. That broke P5. In the test, 7 of 40 writes failed.

**Cause.** `RequestIdClaims` failed a write on any `OVERLOADED` of its claim. Until [the bound](mirror-retries-flood-a-returning-shard.md), only a writable leader sent that code,
and a stalled one was silent, so that its claims were skipped after 10 s.

**Fix.** The bound's refusal counts as no answer: the claim is repeated, and then skipped as before.

**Test.** `StalledShardTest.writesToAnotherShardSkipTheClaimsThatTheStalledShardRefuses`.

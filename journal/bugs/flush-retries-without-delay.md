# An erasure that waited for a shard retried its call without a delay

- Found by: developer (model), in a new test.
- Showed as: The simulator reported a busy loop while an erasure waited for shards without a majority.
- Cause: `InboundFlush` repeated a failed call at once, and a call to a shard that has long lacked a leader fails at once.
- Fix: The retry waits for 50 ms.
- Test: `DeletionOverrideTest.erasureThatWaitsForAShardEndsAfterItsOverride`.

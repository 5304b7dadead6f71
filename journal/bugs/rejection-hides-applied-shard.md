# A rejection in one shard hid an applied write in another

- Found by: independent tester (model).
- How it showed: A write with `allow_partial` got `CONDITION_FAILED`, although an earlier attempt had applied its other shard's increment.
- Cause: `WriteOperation.getPrecedence` ranked a final rejection above `NO_QUORUM`, and clients took it for the outcome of all shards.
- Fix: A final rejection ranks last, so it is the request's error only if it holds in every shard.
- Test: `RequestIdReuseTest.rejectionInOneShardDoesNotHideAnUnavailableShard`.
- Cost: Such a write is retried until its timeout instead of failing at once.

# A member that did not follow was removed while one of its shards had no majority

- **Found by:** a reviewer, in the code.
- **Showed as:** the member had finished its other shards and waited for the unavailable one. New changes of the finished shards counted as work that it did not acknowledge, so the processing timeout removed it.
- **Cause:** the coordinator inferred a blocked handler from sampled tokens, with a special case for each reason why a working member acknowledges nothing.
- **Fix:** heartbeats report the handler's time, and the coordinator reads nothing else. See [group positions](../group-positions.md).
- **Tests:** `GroupExpiryTest.ownerIsRemovedOnlyForItsHandlerTime`, `ProcessingTimeoutTest`.

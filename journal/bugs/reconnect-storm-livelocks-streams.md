# Consumers with tokens of different ages made no progress

- Found by: independent tester (model).
- Showed as: the median of 300 consumers read 0.1 s of log in 30 s, while the nodes ended thousands of subscriptions a second.
- Cause: each fetch was queued on three replicas and never cancelled, so the queues mostly ran reads whose caller had gone.
- Fix: `QueuedCalls` reports a waiting call to its caller, and drops it when it is cancelled or repeated. See [reconnect-storm](../reconnect-storm.md).
- Test: `ReconnectStormTest.fetchesThatWaitBeyondTheirTimeoutAreReadOnceAndSendHeartbeats`, `nothingIsReadForSubscriptionsThatHaveEnded`, and `bench reconnect`.
- Cost: two peer messages of feature level 2. A stream's first heartbeat can precede the check of its token's term, if that check waits in the queue.

# Kafka's heartbeats were missing, and one legal change stopped a task

- Found by: independent tester (model).
- Showed as: An idle shard had no heartbeat, so the broker expired its producer. Changes that a transformation dropped suppressed the heartbeats, so the offset expired. An update of a 600 KB vertex failed the task.
- Cause: A heartbeat needed a new token, and every record postponed it. The documented configuration kept Kafka's limits of 1 MiB.
- Fix: Each shard gets a heartbeat every 10 s, whatever else it has. The configuration sets the producer's and the topic's limit to 16 MiB.
- Test: `RecordSequencerTest.idleShardGetsOneHeartbeatPerInterval` and `recordsThatATransformationMayDropPostponeNoHeartbeat`. The limits were checked only by the tester's script, on a real broker.

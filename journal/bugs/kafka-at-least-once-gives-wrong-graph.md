# Without exactly-once support, Kafka's documented reader ended with a wrong graph

- Found by: independent tester (model), in five cases.
- Showed as: After a paused worker, 283 to 401 of 10,001 vertices were outdated. A record that the broker rejected was lost or revived a deleted vertex. Repeated rows were counted twice. After a restore on fewer shards, the vanished shards' state remained.
- Cause: The rules assumed that a failure only truncates and repeats one task's records. Records named neither their predecessor nor their snapshot.
- Fix: [Each record is linked to its predecessor](../kafka-record-positions.md), and snapshot markers have the shard count.
- Test: `AtLeastOnceTest`, `SourceTaskIT.offsetInsideASnapshotWithoutARowCountBeginsANewSnapshot`, and the numbering check in `ExpectedRecords`.
- Cost: About 65 bytes per change. A reader holds a snapshot's rows apart until its end.

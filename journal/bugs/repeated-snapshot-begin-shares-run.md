# A late acknowledgement skipped the rows of a repeated snapshot

- Found by: independent tester (model), by reading the code.
- Showed as: A member subscribed again without a token while the group's position was the start of a snapshot. It got `SNAPSHOT_BEGIN` again, acknowledged it and discarded its state. A late acknowledgement of its first stream then moved the group past the rows, and the next owner got none of them.
- Cause: Only `from=snapshot` began a run, so both streams were in run 0. The supplied clients resume by token, and were not affected.
- Fix: Every `SNAPSHOT_BEGIN` of a group begins a run. That costs one replicated write per shard and start of a snapshot.
- Test: `GroupRunTest.lateAcknowledgementSkipsNoRowOfARepeatedSnapshot`.

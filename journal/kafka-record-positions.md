# Kafka records that a reader can order

Without exactly-once support, a shard's partition can hold repeats, a gap that is filled later, and the records of two tasks in any interleaving.
The stored offset can also be that of the older task, because nothing fences it. A tester showed a wrong graph for each on a real broker.

One fact remains: Connect stores an offset only when all earlier records of that task are in the topic. So each task continues a chain that the topic holds in order.

| Option | Outcome |
|---|---|
| Ignore sequences up to the highest | Loses a rejected change: the topic had 1, 3, 2, 3, 4 |
| Require consecutive sequences | Wrong with a filter, so a change names `previous_sequence` instead |
| Follow the newest snapshot, and discard the state at its begin | Reasoned, not built. If the old task's offset is stored last and the new task dies in mid-snapshot, the next task continues the snapshot that the reader has left, and the reader waits forever |
| Hold the rows of each snapshot apart, and replace the state at a complete end that is not older | **Chosen.** `AtLeastOnceTest` finds a prefix of the log after every record, in 3,000 seeded runs with paused tasks, rejections, repeats and stale offsets |

"Not older" alone was wrong for one ordinary case. Consumers share a snapshot for up to 90 minutes, so after an operator widens the filter and deletes the offsets,
the new snapshot can precede the reader's position. The `history` field therefore includes a hash of the filter with which the chain began.

Histories have no order. A worker that is paused throughout the replacement of a cluster, and then publishes a whole snapshot or a first change of the former history, returns the reader to that history.
A transformation that drops changes breaks the chain, so the manual asks for the connector's own filters in this mode.

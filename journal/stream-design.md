# Streams: pull, sequence tokens and frozen snapshots

These choices were made by reasoning; only the chosen options were built. Measurements are in
[stream-pacing.md](stream-pacing.md).

## Pull instead of push

A client's connection belongs to one event loop, and the replica to another loop or another node.
Messages between them may be lost. Pushing needs a cursor and credits on the replica, numbered batches,
and a keep-alive in each direction. With pull, the subscription holds the only position, flow control
is "do not fetch", and forwarding and failover are the ordinary retry of a call. The cost is two
internal messages per batch.

## The sequence is the position

If the log index were the position, the token of an idle shard would expire although no change was
lost, and a group would have to acknowledge for ever, since each acknowledgement adds an entry.
With the sequence as the position, a token expires only when a change after it is deleted. It also
lets a batch carry one token: any earlier token plus `after_sequence` names any change.

## Which snapshot a bootstrap reads

| Option | Problem |
|---|---|
| The replica's last checkpoint | Replicas merge at different times, so the leader's may not exist elsewhere. It can be older than the retention floor. An export would have to merge rows with changes |
| A new checkpoint, read once written | The consumer waits for a throttled merge before its first row |
| **Freeze at a logged pin, and checkpoint there** | Holds superseded memory while it is read, so a shard has at most 4 views |

## Wrong first versions

- The pin was renewed by fetches. But a consumer of 64 shards buffers 1 MiB per stream, and a slow
  handler can spend more than the lease on that without causing a fetch. With a reset handler it would
  have restarted its bootstrap for ever. Found by review; a timer now renews while the stream is open.
- The client acknowledged the last change whose `onChange` had returned. A handler that buffers and
  saves in `onToken`, as `raftgraph stream` does, would have lost that batch on a broken pipe.
- After a handler's exception, queued batches of other shards still ran. Writing the SQLite example
  showed that one of them would commit the failed batch's partial transaction.
- The history id was checked against the cluster map, but a forced recovery changes it for one shard.
  The replica checks it now.

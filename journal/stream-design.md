# Streams: pull, sequence tokens and frozen snapshots

These choices were made by reasoning; only the chosen options were built. Measurements are in
[stream-pacing.md](stream-pacing.md).

## Pull instead of push

A client's connection belongs to one event loop, and the replica to another loop or another node.
Messages between them may be lost. Pushing needs a cursor and credits on the replica, numbered batches,
and a keep-alive in each direction. With pull, the subscription holds the only position, flow control
is "do not fetch", and forwarding and failover are the ordinary retry of a call. The cost is two
internal messages per batch.

## One call per node, and reads without a fetch

With one gRPC call per shard, 300 consumers of 64 shards held 19,200 calls. A profile of the storm had 22% of the loops'
time in gRPC writes and 18% in `engine.stream`, of which copying the changes was a tenth. The rest was per batch: two
messages between loops, a gRPC message, and often a system call. Three changes went in together, so their separate gains
are unknown; [stream-pacing.md](stream-pacing.md) has the total.

| Choice | Rejected by reasoning | Why |
|---|---|---|
| `SubscribeMany`, with credit per subscription | Only the call's own flow control | A blocked handler of one shard would stop the others, or the client would buffer without a limit |
| A consumer prefers one random rack | A random replica per shard | 2 connections instead of 6 on `box`, and three times as many batches per message |
| Every loop reads the tail cache | One fetch for many shards | It still copies each byte twice more and wakes two loops. A lock would let a descheduled reader stall the replica's loop |

The read path decides no error. If the floor, an epoch, the history id or the replica's lag is in doubt, it declines and
a fetch decides. Its permission is a deadline and not a flag, or a hung replica loop would have produced heartbeats for ever.

`StalledConsumerIT` compares a node with 100 stalled consumers (HTTP, `Subscribe`, and `SubscribeMany` with and without
credit, each on its own connection) with a node that has one. They cost 3.4 MB of heap and 6.5 MB of native memory when
1 GB behind in total. At 6 GB behind, that had grown by 3 KB and 4 KB.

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

# Deletion, expiry and backup

The options were compared by estimate; only the chosen ones were built.

## Deleting a vertex

- Delete requests for in edges could travel through the replicated outbox. They are idempotent, so plain calls
  suffice, and no cursor is logged: after a failover the remaining edges are the cursor.
- That rescan cannot see out halves that are deleted but whose mirrors are unsent, so `DELETE_VERTEX` could have come
  before an in half's delete. The last step now searches the outbox first.
- A `put_vertex` during a conditional deletion would be acknowledged and then discarded, although the condition never
  saw it. Checking again at the end is no better, because `CONDITION_FAILED` would follow deleted edges. The put waits.

A vertex with 2M edges, half of them incoming, was deleted in 37 s (one run; 3 nodes and 64 shards on an 8-core VM).
Steps of 512 edges run one after another, so commit latency sets that rate. The slowest concurrent write took 64 ms.

### Reading a hub while it is deleted

That run had no readers. With 750 two-hop reads/s, most of which asked for the five newest edges of the vertex being
deleted (3M edges), the cluster stopped: each read compared every tombstone before the first live edge, without
yielding, and all requests timed out after 50,000 deletes.

- Counting deleted bytes per snapshot page fixed the first 700,000 deletes. Then the stall returned and did not end, because
  tombstones written between a checkpoint's freeze and its install are in no such count.
- Deleting the oldest edges first would only move the stall to the end.
- `DeletedRanges` remembers runs of deleted positions, whatever their layer. With it the deletion took 56 s, with the
  hub's leader killed after 16 s. No request failed, read p99 was 4-11 ms against 3 ms before, the slowest write took 74 ms,
  and `verify` passed. One run, 3 nodes of 2 loops.

## Expiry

An index by time would cost memory and a write for every edge. Lists are already sorted by time, so a pass costs one
seek per vertex and policy: for 40M vertices every 5 minutes, about 130,000 seeks/s per policy in the whole cluster.

The first design read policies from the node's cache. A restarted node could then have deleted edges under a policy
that had been removed, so each pass starts with a linearizable read.

### Expiring a backlog

A TTL was set on 4M old edges, beside 750 reads/s and 250 writes/s, on 3 nodes of 2 loops. Periods are 10 s.

| Pacing | Edges/s | Read p50, ms | Read p99, ms | p99 without expiry |
|---|--:|--:|--:|--:|
| 200,000/s per cluster, 512 edges per slice | 183,000 | 84-93 | 203-254 | 2-4 |
| 5,000/s per event loop, 128 per slice | 30,000 | 1.1-2.6 | 6-12 | 1.5-8 |
| The same, on a busy host | 30,000 | 2.4-6.9 | 10-30 | 8-10 |

A rate for the whole cluster cannot suit both 6 and 120 cores. Pacing by commit latency was rejected by estimate: what
protects one machine would fall behind the writes where a commit takes 15 ms.

The first run also freed no memory: all edges were gone, but the log had not grown enough for a checkpoint. A shard now takes
one when most of its edges are deleted. A node's anonymous memory then fell from 1.28 to 0.68 GB with 91% of the edges expired.

## Backup

| Option | For | Against |
|---|---|---|
| Copy snapshot files | Restore at disk speed | In halves, outboxes, pins and group positions must be rewritten offline, by code that nothing else exercises; tied to the format and shard count |
| Logical rows, restored through the log (chosen) | Reuses bootstrap and the write path; halves and the history id are right by construction; can change the shard count | Restore runs at import speed, and versions change |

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

## Expiry

An index by time would cost memory and a write for every edge. Lists are already sorted by time, so a pass costs one
seek per vertex and policy: for 40M vertices every 5 minutes, about 130,000 seeks/s per policy in the whole cluster.

The first design read policies from the node's cache. A restarted node could then have deleted edges under a policy
that had been removed, so each pass starts with a linearizable read.

## Backup

| Option | For | Against |
|---|---|---|
| Copy snapshot files | Restore at disk speed | In halves, outboxes, pins and group positions must be rewritten offline, by code that nothing else exercises; tied to the format and shard count |
| Logical rows, restored through the log (chosen) | Reuses bootstrap and the write path; halves and the history id are right by construction; can change the shard count | Restore runs at import speed, and versions change |

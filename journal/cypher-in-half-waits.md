# How a Cypher statement waits for in halves

## Problem

A native write gets three waits from its shard's leader: a no-op waits for the outbox, a repeated delete waits for unsaved deletes, and a delete of in edges
first flushes the other shards' outboxes. A statement decides by its own reads and may send no mutation, so it got none of them. Testers saw 10 of 3,435 reads
miss a matched edge, and about 60 of 100 deletes miss an acknowledged one.

## Options

These were compared by counting messages, for N shards. Only the last was built, and none was timed.

| Option | Cost per statement | Why not |
|---|---|---|
| Send no-op native deletes as barriers | One log commit per shard. The inbound flush asks all N shards, so a scan takes N² calls | Every deleting statement waits 1 s while any shard is down. No mutation that is certain to be a no-op selects the unsaved deletes of a vertex |
| Flush every outbox of each shard that was read | N calls per shard | Any unavailable shard with a backlog fails unrelated statements |
| Wait for the targets of all edges that a writing statement has read | One call per shard | A declined payment reads edges to most shards, and would fail with any of them. A native refusal does not wait |
| A request that only waits (`MirrorWait`) | One leader read per shard, and no log entry | Chosen |

The inbound flush reads the shard's logged set of early sources, which is empty unless `wait_for: SOURCE` is in use, and flushes only those. It uses messages of
feature level 1. The other waits use `AWAIT_MIRRORS`, which also returns the bookmark. Below level 2, a matched edge uses `FLUSH_MIRRORS` instead.

The wait comes before the commit, so that its failure is a transient error.

## Wrong guess

An empty time window looked like a way to make `delete_edges` a pure barrier. But the search for unsaved deletes applies the window too, so it would wait for nothing.

## Not covered

A deleting statement that scans does not know the vertices that another transaction has just deleted, so it does not wait for their out edges' mirrors.
An idempotent write that is spelled with `NOT EXISTS` instead of `MERGE` is a read of an unacknowledged edge, and does not wait either.

# Erasing edges that are being updated

A stepwise delete removes the edge versions that existed at its start, each by a delete that names the scanned version. That makes late copies of its calls harmless, and lets new edges survive.
But an update merges into the old properties under a new version, so [erased values stayed](bugs/erasure-keeps-updated-edges.md). The source of an in edge is usually another shard, which does not know of the erasure.

The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Delete whatever version the source has | A late copy of the call deletes an edge that was written after the acknowledgement |
| Repeat the scan with newer version bounds until no edge was updated | It also deletes new edges, never ends beside a busy writer, and misses an edge whose timestamp left the window |
| Log the erasure in every shard first | Two more commits in each shard for each erasure, and state that must be removed after a failure |
| A follow-up deletion in the existing format for each update | It selects by timestamp, which the usual update changes |
| Erase the edge as part of the put | A failed condition rolls the erasure back, so the put would report an edge as absent that a later read finds |
| **Track updated in edges by identity, and make local puts wait** | Chosen |

The erasure's shard sees every update of an in edge as a mirror. A source answers a delete only after its outbox is saved, so the step after a missed delete knows the edge and its new version.
The delete's own mirror ends the tracking, so an edge that a writer creates again survives.

An edge that is updated more often than once per round trip would never be deleted at the right version. So a missed delete makes the source hold that edge's puts back. This lock is in memory and expires,
because only progress depends on it. Its price is that a late copy of a call can delay the puts of a recreated edge by 4 s.

## Before the finalization

The tracked edges first had a system key of their own, and so were stored only from feature level 2 on. A failover before that left 469 edges with erased values in one run.

| Option | Verdict |
|---|---|
| Write that key at level 1 too | A leader of 0.4.0 would never remove it, and it would later erase an edge that was created again |
| A new leader raises the erasure's version bounds | It erases acknowledged new edges, and misses one whose timestamp left the window |
| A new leader reads the updates from the log | Needs the log back to the start of the erasure, which a repaired replica lacks |
| **Store each edge as a deletion with an empty window** | A format of level 1. A leader of 0.4.0 runs and removes it without an effect, so one format serves both levels |

## `DETACH DELETE`

A native delete lets an updated edge survive, and its documents say so. For Cypher no serial order gives that result: the vertex stays without its properties.
Deleting every in edge at its source would make the statement non-atomic, and limit it to 10,000 edges. So its deletion has a flag that gives it the two rules of an erasure.

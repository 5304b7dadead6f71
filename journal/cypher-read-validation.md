# What a Cypher commit expects

## Problem

An independent tester (model) showed five ways to lose an update without a fault. The worst left 83 of 100 cards above their spending limit.
Each commit expected the version of one read of the element, and the plan decided which read that was. A vertex could be read after its edges,
a pushed filter or an absent edge left no version, a batch forgot the versions of its input, and `DETACH DELETE` expected nothing of the edges.

## Options

| Option | Verdict |
|---|---|
| Fix each plan: read anchors early, record more versions | Tried in 0.4.0 for edges (`EdgeVersions`). It cannot cover a read that returned nothing |
| Each response reports its shard's sequence, and a write fails if the element's version exceeds that of the statement's first read | Not built. A deleted element has no version, an in half counts in another shard's sequence and lags, and every response would change. A long statement would also fail for changes that it never looked at |
| **Keep the reads, and compare them with the state that the commit expects** | Needs no format change except for `DETACH DELETE`, and is exact for absent and filtered elements |

## The rule

The commit expects one stored state of each written element. Each read of the statement that could have seen that element must have had the result
that it has in this state: it returned that version, or it omitted the element and would omit it now. `ReadValidator` checks that at the first write.

| Read | Kept as |
|---|---|
| An edge by its identity | Its version, or 0 |
| An expansion | Its selection, the timestamp at which a limit cut it, and a hash and version per returned edge |
| A scan or an index lookup that ran to its end | Its conditions, and the hashes of its vertices |
| A vertex | The statement's cache. After a batch, a fingerprint |

The first version kept each read apart, so 1,000 rows that each read the same 1,000 edges exceeded the memory limit. A repeat of a complete read now
adds only the edges in which it differs, and marks them as changed.

A vertex also stands for its out edges, because the cookbook's spending limit writes the payer to serialize payments. So a statement that may change
a vertex reads each vertex before it expands it. That was not enough: the seeded check has spellings that read the same edges at their target, where
they lag. `InHalfCheck` repeats such reads at the written vertex.

`DETACH DELETE` writes edges without naming them. Explicit deletes would cover only out edges, and at most 10,000. A digest of all edges fails when
two neighbors are detached together, since one cascade changes the other's list. The chosen condition, `if_edges_unchanged`, has the highest version
that was read from each source shard: any later put exceeds it, and a delete does not. An edge could still be updated
between the start of the cascade and its step. A mutation with `expected_version` now waits for that deletion. Further seeds found
two statements that both settled one edge, so an edge that has vanished is a conflict too: the condition counts the edges that the transaction does
not delete in another way, and `ReturnedEdges` covers the time before the cascade's own read.

A second tester (model) then found two gaps. A list of in edges that omitted the written vertex was not repeated; `InListSummary` now selects that
vertex's edges to all such targets. And the source's shard can update an in edge after the target's shard has checked the condition, so both succeeded.
No condition in one shard can prevent that. An in edge whose values the statement has used is now deleted at its source, which makes the transaction non-atomic.
Doing so for every matched in edge would have refused `MATCH (u {key: $k})-[:owns]->(c) DETACH DELETE c`.

## Counts at the target

`MATCH (b)<-[:e]-() WITH b, count(*) AS n MATCH (a) ... SET a.x = n` depends on the edges of `a` without naming them, and such reads were not recorded.

| Option | Verdict |
|---|---|
| Record every such read | `SET m.degree = COUNT { (m)<--() }` would read a hub's edges in place of its degree, at about 250 bytes each |
| Repeat the count at the end | It never agrees on a busy hub |
| Flush all outboxes first, and refuse a written vertex with a newer version | Every shard must answer, and a long statement fails for any change of what it writes |
| **If the row has bound the vertices that it may write, read them and wait for their mirrors. Otherwise record the read** | One more round trip per 256 rows, and none if the row writes only the vertex that it counts at |

The order holds within a row. What a row learns from other rows, through `ORDER BY` and `LIMIT`, is an unchecked read like any other.

## Evicted vertices

A statement that only reads keeps a quarter of its memory limit in vertices, and read an evicted one again in whatever state it had.

| Option | Verdict |
|---|---|
| Evict nothing | A scan of a million vertices would exceed 64 MiB |
| Keep the entry, with only the used properties | Still a few hundred bytes per vertex |
| Keep the version in a general hash map | 48 bytes per vertex, and a change of any property fails the statement |
| Keep 32 bits of a hash of the properties that were used so far | 15 to 23 bytes. Built first, but a report over 24,000 large vertices beside 20 updates per second then failed 12 of 12 times |
| Tell a new visit of a vertex from a row's second use | A new visit may see a new state, but a row would need a tag on each vertex value |
| **Keep the values of the properties that the statement names, packed, and that hash only once memory runs out** | 9 more bytes per number, and no second read at all |

A statement that needs whole vertices gains nothing by packing, so it evicts only at its memory limit. A scan's later copy of a vertex is ignored, and a scanning statement
reads the properties of all its variables at once, so that no variable needs a second read.

A property that is first used after the second read needs no check, since all earlier values also hold in that state. With these fingerprints, a statement that writes
can evict too. It does so only at its memory limit, and keeps the version, so no statement that ran before gets a new conflict.

## Batches

Keeping every version for the whole statement was the obvious fix. It would make `MATCH (a:account) CALL (a) { SET a.tier = 1 } IN TRANSACTIONS`
fail on any live graph. So the reads inside a batch end with it, and of the input's vertices only a hash of the properties that were used is kept.
The version counts only if the statement has read the vertex's edges or all its properties.

## Cost

| Statement | Cost |
|---|---|
| Changes a vertex | One batched read of the vertices that it expands and has not read yet. One more expansion if it has read a written vertex's out edges at their targets |
| Changes edges | 96 bytes per vertex at which a read returns an edge, 24 if it returns none, and 48 bytes per further edge. `DETACH DELETE` adds 24 per edge and 48 per endpoint. A read towards one neighbor, or of in edges whose sources are used, takes about 500. Reads inside `IN TRANSACTIONS` count per batch. `COUNT {}` reads the edges instead of the degree |
| `DETACH DELETE` after a match of the vertex's edges | Refused if the matched lists have more than 32,768 edges |
| Writes with `consistency: FOLLOWER` | Uses leader reads |
| A keyed `MERGE` of a payment, as in the manual | No further request |

At first every read took those 500 bytes, and `MATCH (c:card) WHERE NOT (c)--() DETACH DELETE c` exceeded 64 MiB on 150,000 cards with one edge each.
Shrinking ended reads to a summary (`EndedReads`) was not enough. With the first edge in that summary, and sets in `ReturnedEdges`, it needed between 58 and
61 MiB. About half of that was the vertex cache, which is all that 0.4.0 needed, and which is now evicted at the limit. The cleanup now runs on 300,000 such cards and fails on 350,000. With `IN TRANSACTIONS`, it runs on 200,000 and fails on 250,000. Forgetting the reads of dropped rows would remove the
rest, but another row can still write their elements.

A write by `MERGE` of a vertex that is one of several edge sources in a non-atomic commit still has no condition, if it has only its key and no
`ON CREATE` or `ON MATCH`. With one, parallel loads of overlapping rows would fail each other's batches.

## Leads

| Lead | Result |
|---|---|
| `TieReader` returns an edge twice that moves to the tie | Reproduced and fixed |
| A spending limit with follower reads pairs a new version with an old sum | Fixed by leader reads |
| A hub's pages return an edge twice that is deleted and put again with an older timestamp | Not a wrong answer: those are two relationships, and reads that share no snapshot may see both, as they would with two keys |
| A vertex that the cache evicts is read again in another state | Reproduced, and [fixed](#evicted-vertices) |

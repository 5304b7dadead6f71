# `MERGE` without a key

## Problem

A `MERGE` that found no match created its node under a random key, so two concurrent ones both succeeded. So did two merges of a
relationship whose empty key was taken by a parallel one. The store has no predicate locks: its only condition is the version of one element.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A key that is the hash of the pattern | Fails for good once that element's properties have changed |
| The same, and a random key if it is taken | Duplicates again for every value that was ever changed |
| A lock vertex per pattern | Exact, but it appears in streams, exports and scans, and needs a cleanup |
| A sequence of keys per pattern, searched linearly | `MERGE (j {state: 'open'}) SET j.state = 'done'` reads all earlier jobs |
| **That sequence, searched by doubling and bisection** | About 2 log2(n) reads after n changed elements, and one in the usual case |

The search is a function of which keys are taken. A later merge therefore follows the same path until it reads the key that the earlier one chose:
either that is free and the commits conflict, or it reads the new element and matches again. Keys that deletions have freed do not change this.

Matching again is not enough by itself, because the match may read an in half or a follower that lags. If the elements that the search has read form
the pattern and the match still finds nothing, the statement fails with a transient error.

## Cost

Milliseconds per statement over HTTP, on one node with four shards and an index on the property. Each cell has the medians of three alternating runs on a
shared machine. "Before" is `52da3a6d` and "after" is `c1996931`, so other changes lie between them.

| `MERGE` | Before | After |
|---|---|---|
| Creates a node | 3.51, 4.69, 3.48 | 4.85, 4.08, 4.24 |
| Matches a node | 1.32, 1.59, 1.25 | 1.39, 1.29, 1.34 |
| Creates a node after 500 to 1,000 changed ones | 2.32, 2.21, 2.37 | 3.72, 3.43, 3.56 |
| Creates an edge | 3.06, 3.11, 3.04 | 3.36, 2.81, 2.83 |
| Creates 1,000 nodes with `IN TRANSACTIONS` | 925, 873, 899 | 1,069, 952, 1,115 |

## What remains

| Race | Why |
|---|---|
| An occupant that the first merge has passed over is deleted before the second one searches | The commit would have to check an element of another shard that it does not write |
| `MERGE (a)-[:e]-(b)` against `MERGE (b)-[:e]-(a)` | The TCK requires the written direction, and the two edges have different deciding vertices |
| A commit with `allow_partial` has written a path's node but not yet its edge | That looks like a path whose edge was deleted |

`ConcurrentWriteTest` pins all three. Two rules for the undirected race were considered, and neither was built:

| Rule | Why not |
|---|---|
| Create the edge from the smaller vertex id | It would pass the TCK's "Use outgoing direction when unspecified" only by exempting new nodes, and reverse half of all other such edges. It would also change the deciding vertex, and so refuse statements that are atomic today |
| A condition that the reverse edge is absent | The source's shard has only the in half of that edge, which arrives after its commit. Both conditions would hold |

The key is an unsalted hash, so whoever reads it can test a guess of the original properties, also after their erasure. A shorter hash
still identifies a phone number, and a salt would be a new cluster secret that restores must keep. The manual names the limit.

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

## Conditions and locks

The keys alone left three races.

| Race | Fix |
|---|---|
| An occupant that the first merge has passed over is deleted before the second one searches | All keys of a sequence are in one shard, by a nonce, and the commit expects every other key that the search has read to be unchanged. A merge also matches again after its search, because the deletion may lie between the two |
| `MERGE (a)-[:e]-(b)` against `MERGE (b)-[:e]-(a)`, which different shards decide | A lock on the pattern |
| A commit with `allow_partial` has written a path's node but not yet its edge | The same lock |

| Option for the last two | Verdict |
|---|---|
| Create the edge from the smaller vertex id | The TCK requires the written direction. It would also change the deciding vertex, and so refuse statements that are atomic |
| A condition that the reverse edge is absent | The source's shard has only the in half of that edge, which arrives after its commit. Both conditions would hold |
| The fence of restartable jobs (`writer_epoch`) | A writer per pattern would evict the fences of imports, and one writer for all would make unrelated merges fail each other |
| Adopt a matching node that has no edge | Wrong without any concurrency, once the path's edge was deleted |
| A replicated lock record | Needs a cleanup after crashes |
| **A lock in the leader's memory, which the final put must still hold** | Losing it only fails its holder, so it needs no log record. `LockRequests` has the protocol |

The first version expected the version of each occupant, and a tester (model) starved 98 of 100 merges by updating a parallel edge. Existence alone
would miss an occupant that is deleted and merged again. The check is now that one property which differs from the pattern has kept its value.
A merge that scans searches its keys first, because a second scan halved the limit on scanned vertices.

Only a merge that creates an undirected edge, several edges, or a path with a keyless node takes a lock. That costs one commit, and a second if it must
check an edge in another shard. A change of leader in between fails a transaction that has no effect yet.

## A lost lock

Losing a lock was thought to be harmless, but it fails a commit that has already written its node. Leaders also move without a fault (`LeaderBalancer`).
Eight clients merged distinct two-edge paths for 22 s on three nodes, beside `admin transfer-leader`: 6 of 1,836 ended half-written in 10 transfers. With the
fix, none of 1,926 did in two runs with 14 transfers.

| Option | Verdict |
|---|---|
| Acquire the lock again, and repeat the checks of the edges | A merge that has run in between found the node's key taken, and chose another. Those checks do not see its edges, so both paths are completed. `LostLockTest` shows it |
| **The same, and expect the keys that such a merge would choose to be free** | They follow from the first search without a read. A commit that keeps its lock sends nothing more |
| **Delete the node if the other merge has won** | First rejected, because a third client's `MERGE` of that node alone may have been confirmed with it. But the winner has created an equal node in the same shard, so the delete requires that one to exist, and expects the version that the commit wrote and no edge |
| A new leader grants only renewals during its first lease | Not built. Every change of leader would stop these merges for 5 s |

An overtaken commit still reports `PARTIALLY_APPLIED`, since its writes were visible and are in the stream. A path with several edges and a new node without properties is not resumed:
that node has no put, so the other merge's node may not exist yet when it is checked.

## A path with a given key

A merge that found the winner's node without its edges reported a constraint error, which no driver retries. A taken key can also be permanent, so the merge asks the
edges' shards for the pattern's lock: if it is held, or an earlier leader may have granted it within the last 5 s, the error is transient. If not, the merge waits for the mirrors and matches once more. A path with one edge took
no lock before, and now takes one if its commit has phases. Retrying for a fixed time was the alternative, which would delay every true error and still miss a slow commit.

## The secret

An unsalted hash let whoever read a key test a guess of the properties, also after their erasure. Keys now come from an HMAC with a secret in the
metadata group (`ClusterSecret`), which the first keyless merge creates. It was first thought that restores must keep it. They do, but need not: a key
only has to be equal among concurrent merges, and a match finds the element under any key. Below feature level 2 the keys stay as in 0.4.0, whose nodes
may merge the same pattern. Such a commit conflicts with no merge of level 2.

| Option | Verdict |
|---|---|
| It fails once its node has seen level 2 | Kept, but nodes see the level a moment apart, and a request can be under way |
| A node refuses them from its promise on | The promise would have to wait for running commits, and a commit with an unknown outcome never ends |
| A shard refuses them at level 2, and the secret waits for all shards | The first merge of every new cluster would need all shards |
| **They carry one `writer_id`, which `admin finalize` fences in every shard before it raises the level** | Exact, and in the formats of level 1. The finalization needs a leader in every shard |

## A key that is taken and freed

A merge chooses a free key. Before it commits, a second merge takes that key, the element changes, a third merge creates the pattern under the next
key, and the changed element is deleted. The first commit finds its key free again, and an absent element has no version.

| Option | Verdict |
|---|---|
| Also expect the next key to be free | One more changed element defeats it |
| Hold the lock from before the match | A commit per row, and the lease would bound the length of a transaction |
| Remember recent deletions | Adds work to every native delete, and expiry would flush the table in seconds |
| The leader remembers creations under a later key | A new leader knows none. It must refuse all running merges, which ends an `IN TRANSACTIONS` at every transfer |
| Store those in a fixed number of buckets | A job queue marks its buckets all the time, and starves the patterns that share them |
| **Log them as one system value, which each replica notes in memory with its log index** | A merge sends the lowest `applied_index` of its reads, and fails if its pattern has a later note |

A replica keeps 1,024 to 16,384 notes, and refuses a merge whose reads precede the oldest that it has dropped, or its snapshot. The name of a note derives from the secret.

Any parallel edge takes the empty key, so loads of keyless edges would flush that table. An edge therefore counts as late only from its third key on, and takes the empty key
only while the second is free too. That check is a field of the put, so it does not halve the number of merges in a transaction.

A replica may note a creation with the index of a later entry that it applied together with it. A merge that has read a follower between the two gets a needless
conflict. The simulator showed that for consecutive late merges of one pattern (note 58, read 57). It is transient, and was left.

## The first keys

The notes cover every merge that passes over a key. So a late merge must itself check only the elements that a merge creates which finds all first keys free.
A tester (model) found two cases without that check: the transaction had created and deleted such an element, or the vertex has no properties and so no put.

| Option for the second case | Verdict |
|---|---|
| Check the vertices that the search has passed over | They are in another shard than the edge, so the check is not atomic with its put |
| Check the edges of all those vertices | A read per occupant, and per pair of occupants if both ends are new |
| **Check the edge between the vertices with the first keys** | At most one more read and check per edge of the pattern |

The tester's random interleavings ran for 35 s on one node with four shards, once per version. Without these checks, 2 of 952 cases had a duplicate; with them, none of 1,610.
Commits with `allow_partial` that reported a partial effect were 4 and 12. Whether the new checks cause some of those was not examined.

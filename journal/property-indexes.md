# Property indexes

A lookup by email scanned every vertex: 15.8 s at 10M vertices, and Cypher refused it at its limit of 1M scanned vertices. The target was 10 ms, as consistent as any leader read.

## Where the index lives

| Option | For | Against |
|---|---|---|
| A sorted section of each snapshot, and an add-only table per delta | Ready at a restart | A new format whose bytes depend on the schema. Each checkpoint sorts again. An erased value stays until the next checkpoint |
| Derived in native memory from the rows (chosen) | No file changes, so repair, moves, backups and older data need no code. An erased value leaves with its row | Built again after a restart |

The first option was not built. The price of the second is the build: 38 s for two indexes on 10M vertices per node, which is about what `schema.scan.rate` permits.
After a restart of all three nodes, lookups scanned for 56 s. After a restart of one they do not, because a follower without its index redirects to the leader, and asks for no leadership. At first
it only redirected; the node then took its shards back and scanned.

An entry is the value's key and the 31-bit vertex hash, not the vertex's id. The hash is the position in a scan, so it finds the row, and a collision costs one more row to check.
An email of 23 bytes takes 44 bytes.

## The order of results

The obvious order is by value. It breaks the scan's promise that a vertex which exists throughout is returned once: a `risk` that falls from 90 to 60 while the scan is at 70 is missed.
So the index only selects the next hashes of the ordinary scan order. Page tokens then mean the same with and without an index, on any replica and across a schema change, and an unfinished index needs no error: that replica scans.

The entries of one value are already in that order. A range is not, so each part of a scan walks all its slots, and beyond 2,048 blocks it scans rows instead. An index therefore cannot serve `ORDER BY`.

Keys round numbers to doubles and cut strings at 128 bytes. The row is checked anyway, so only the bounds must be careful: an exclusive one is inclusive from 2^53 on.

## Results

10M vertices with indexes on `email` and `risk`, 64 shards, three nodes and the client on 12 cores of a machine with a load above 100. One request at a time, with random values, and each answer checked. Two runs, with a restart between them:

| ms | p50 | p99 |
|---|--:|--:|
| A get by key, Java client, for comparison | 0.5-0.6 | 2.6 |
| Email, Java client | 1.0-1.1 | 4.3-5.5 |
| The same, the first 200 requests | 2.6-3.1 | 9.9-20.2 |
| Email, HTTP | 1.3-1.8 | 6.1-8.8 |
| Email, Python client | 2.1-2.2 | 8.0-8.1 |
| Email, Cypher over HTTP | 1.4-2.0 | 7.4-7.5 |
| Email, Cypher over Bolt | 1.6-1.8 | 6.0-6.9 |
| A prefix with 111 matches | 1.2-1.5 | 5.0-7.3 |
| A range with 10,000 matches, in pages | 79-109 | |
| A range with 1M matches, once per run | 4,200-5,600 | |
| 1,000 emails in one `UNWIND` over Bolt | 100-149 | |

`raftgraph scan` took 1.4 to 1.5 s, including the start of its JVM. A lookup makes one call per shard; one per node would be the next step. Throughput was not measured.

CPU per put of a vertex on one replica, with 16 stores of 156,000 rows in their deltas, three alternating runs:

| µs | Before indexes existed | None declared | An index on `email` |
|---|--:|--:|--:|
| A new vertex | 0.39-0.51 | 0.39-0.46 | 1.7-2.1 |
| Another property changes | 0.50-0.60 | 0.49-0.61 | 0.62-0.69 |
| The email changes | 0.50-0.68 | 0.57-0.60 | 4.0-4.4 |

Edges never reach an index.

## What the tests missed at first

The simulator's first `LOOKUPS` runs all passed, also with planted faults. The simulated client did not parse scan responses, so no lookup had ever completed. A run without one now fails.
Reading an unfinished index then failed 6 of 8 seeds, and an exclusive bound at 2^53 failed 2 of 8.

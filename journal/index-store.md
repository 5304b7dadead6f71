# The storage of the traversal index

## Problem

An index node holds chosen lists and properties of all shards. Several event loops apply changes to it while all loops read it. A throwaway prototype
took 6.7 GB, 0.6 µs per change and 9 µs per check, but had no edge identity, no new vertices, no compaction and no entry atomicity.
The targets for the real store were 11 GB, 1 µs and 10 µs.

## Result

`IndexStoreBenchmark` with `production` keys and traffic, at scale 1 without `paid`: 27.3M vertices and 336M halves. Times are the CPU time of one thread.
The machine was shared, at a load of 13 to 38 on 32 cores, and any miss of its L2 cache took 110 to 155 ns.

| Measure | Result | Target |
|---|---|---|
| Memory after the load; after 3M payments | 10.77 GB; 11.07 GB | 11 GB: met after the load, missed by 1% later |
| The same with whole `paid` edges, from scale 0.05 | About 28 GB | |
| A change, in entries of 1 or 2 between checks, with reclaiming | 4.6-7.2 µs; 20 and 8.5 in the first two rounds of 270,000 payments | 1 µs: **missed** |
| A change while catching up | 2.8-3.8 µs | |
| The reads of a check, 250 edges; with the returned ids | 21-32 µs; 27-38 µs | 10 µs: **missed** |
| A hub of 5M edges: append; late edge; new timestamp; delete | 3.0; 4.2; 5.8; 3.8 µs | |
| A checkpoint, per half: size; write; load; dropping the part | 47 B; 250-280; 380-430; 100-120 ns | |

So the benchmark's 60,000 payments/s cost an index node 0.2 cores of applies, and a restart at scale 1 costs 135 CPU-seconds and reads 16 GB.
The benchmark loops are hand-written; the planner's cost comes on top of the reads.

The prototype took 7 µs per check and 0.7 µs per change on the same machine at scale 0.03, where this store took 20 and 5. So the gap is real, and not noise.
The profiles are flat, and the lines that stand out are cache misses. By the layout, a row costs two dependent misses (head, record) and a returned key a third, and a change
writes up to five new objects into cold memory. Compaction adds up to an eighth of free space, so plan for 12.5 GB.

## Edge identity

A change names an edge by neighbor and key. An update lacks the former timestamp, and edges with equal timestamps are ordered by those keys.

| Option | Memory at scale 1 | Why not |
|---|--:|---|
| No keys; the feed supplies the former timestamp | 6.1 GB (measured at scale 0.05) | Parallel edges with one timestamp cannot be ordered or told apart. Log entries lack the former timestamp, so only a replica at that exact entry could add it |
| The version, or a fingerprint, as the identity | 7.5-9 GB (estimated) | Neither gives the order of ties. A fingerprint is not exact, and a put lacks the former version |
| **Packed keys with a prefix per leaf** | **10.8 GB** | |

Keys cost 14 bytes per half, and nearly all of that is their entropy. In return the feed is the plain log, and any replica or snapshot can supply it.

Finding a moved edge in a long list needs a table from identity to timestamp, at about 17 bytes per edge. Only lists of more than 16,384 edges always have one, which bounds the pause
of building it; others get it at their first move. At scale 0.03 those builds were invisible. At scale 1, with a threshold of 256 edges, the first four rounds took 36, 18, 15 and 12 µs per change.
A threshold of 1,024 and prefetched inserts together gave 20, 8.5, 6.8 and 6.6.

## Readers and writers

These were compared by reasoning; only the last was built.

| Option | Problem |
|---|---|
| A read-write lock per part, as in `GraphStore` | A check touches 48 parts, so 96 atomic operations on shared lines. A checkpoint or a long scan stalls the writer |
| A sequence lock, with changes in place | Readers wait for a large entry or a preempted writer, a hub's scan starves, and every decoder must survive torn bytes |
| **Copy-on-write with a version per part** | A change copies a record and a path. That is the main reason for the missed apply target |

The choice also gave three things for free: a checkpoint is just a reader, erasure is the zeroing of old versions, and a read may pause between loop cycles.
A version and a pointer in each record would have cost 12 bytes per vertex, so they are in temporary nodes instead.

A reader pins all parts when it begins. Pinning each at its first use would let a vertex be deleted and created again under another id within one read.

## What each change gained

At scale 0.02 to 0.03. These are one or two runs each on the shared machine, where equal runs differ by up to 15%.

| Change | Before | After |
|---|---|---|
| Prefetching level by level in loops of only loads, flatter cursors, and writing ids without a copy (together) | 40-44 µs per check | 27-32 |
| Splicing a leaf's bytes instead of decoding and encoding it | 7.4-7.6 µs per change | 6.0-6.2 |
| Write buffers per thread instead of per part | 6.6-6.9 µs per change | 5.4-5.9 |
| A key prefix per leaf, and exact object sizes (together) | 31.5 B per half | 29.6 |
| Splitting the best free range instead of reusing only equal sizes | +56 MB after 810,000 payments | +28 MB |
| Hashing the stored form of an id, so that a load decodes no key | 1,000 ns per half | 540 |

## Pauses while the index grows

Event loops apply changes, so a long step makes every read of its loop late. `IndexPauseBenchmark` grows an index of 64 shards to 40M vertices, deletes them again, and records
the CPU time of each 16 changes. These are single runs on the shared machine, where some steps that allocate nothing also take 5 to 9 ms.

| Pause | Before | Change | After |
|---|---|---|---|
| Rehashing a shard's dictionary table | 9 ms at 25M vertices and 14 ms at 36M, in proportion to the shard. All 64 shards did so within 200,000 new vertices | Each added or removed vertex allocates or copies one page | Steps above 5 ms: 17 instead of 207 while growing, and 4 instead of 84 while shrinking. The mean is the same |
| A new hub's identities filling many segments of a large table at once | 12 ms | The load after a rehash differs between segments | 6 ms |

Maintenance, which includes compaction and freeing a table, took up to 5 ms. The first list with identities takes 29 ms, probably because that code is not yet compiled.
The first runs showed steps of 120 ms. That benchmark lacked the node's thread that faults in huge pages, and all of its hubs reached 16,384 edges together.

A build runs on low-priority threads, and takes the dictionary locks that the loops need, so a priority inversion is possible. It did not show in one run:
three nodes built 3M vertices in 16 s under 40,000 requests/s, on a shared machine, and JFR recorded no wait of a loop for such a lock above 1 ms. The locks are therefore
unchanged. The loops did wait for each other on the monitor of `ShardPart`: 26 to 48 times per node in 26 s, for up to 13 ms.

## Wrong guesses

- I estimated 1 µs per change from 50 ns misses and a hot L3. This machine's L3 answers no faster than its memory, and buffers per part were as cold as the data.
- I suspected ZGC and the server's inlining flags of the first version's 4x gap to the prototype. With the parallel collector and default flags it ran only 5 to 15% faster.
- Free lists by size class did not reach a steady state. The loader makes leaves of nearly one size and changes move them to others, so the freed ones were never reused.
- Compacting each part when it is sparse would have doubled the index: parts reach the threshold together, and a sweep frees its chunks only near its end. Now one part at a time is compacted.
- The tests passed at their first run, but caught only five of nine planted faults. They missed an unzeroed key slot, reclaiming before a publication, and freeing a slot or a relocated node at once. All nine fail now.

## Not done

- Rows beside their heads would save a miss for each of a check's 100 rows, for about 16 more bytes per vertex.
- Appending in place at the head of a hub's list would avoid most copying, but needs a version for each leaf's count.
- A list gets its identities in one step of about 5 ms, once.
- Key slots and heads are reused, but their pages are never freed.
- A raw image of the whole index would load at the disk's speed. Files with keys were chosen, because each shard's is written, verified, erased and loaded by itself.

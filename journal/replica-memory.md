# Memory of a running replica

## Problem and method

The target is 128 B per edge. A snapshot of 9.4M edges took 127.8 B, so the first writes after a checkpoint missed it.

`MemoryBenchmark` loads one such shard and takes a checkpoint. It then applies the workload's payments until their entries amount to half
of the snapshot's size, the latest time of the next checkpoint.

```sh
java $(grep '^--' conf/jvm.options) -cp 'testing/target/test-classes:target/lib/*' \
  io.raftgraph.testing.store.MemoryBenchmark /tmp/scratch HEXADECIMAL PAYMENT
```

It counts the snapshot with its checksums, and the delta with its free lists and tables. Its entries have no framing and no
before images, so a real log reaches the threshold earlier. These are not counted:

| Memory | Size, by arithmetic |
|---|---|
| Outcomes of five minutes at 780 writes/s, and their copy in the snapshot | 2 B per edge |
| Location cache, and the delta's search trees on the heap | 0.6 B per edge |
| The next snapshot while it is written, and the superseded file until it is reused | For one replica of a node at a time |
| List heads | Up to 272 MiB per node |

`getMemoryBytes` used to omit the checksums, 3.9 B per edge. The figures for the old layout below include them.

## Where the bytes were

By arithmetic from the layouts. A half of a payment had 61 B: two keys 34, properties 15, timestamp 6, version 4, length and label 2.
Records were about 116 of the snapshot's 127.8 B per edge; vertices, list indexes and checksums took about 4 each.

In the delta, the first change of a list cost about 220 B besides its record: a list node, a vertex node, and a 16-byte slot for each in
tables that are 45% full on average. A record of a long list cost another 35 B in the identity index.

## Options

| Option | Saving per edge | Verdict |
|---|---|---|
| Bit-packed keys | 8 to 33 B, measured | Chosen. It has no state, and records stay self-contained, so a merge still copies them |
| A dictionary of record shapes, with the names, types and lengths | About 15 B | Not built. Replicas that upgrade from snapshots of different indexes would number the shapes differently, and write different bytes from then on |
| Differences of timestamps and versions within a block | About 8 B | Not built. Every read and merge would have to convert records |
| Timestamps of 5 bytes from a recent epoch | 2 B | Not built. It fits only some years |
| Checksum units of 256 B | 2 B | Not built. Every lookup would load more cache lines |
| Checkpoints at a sixth to a third of the snapshot's size | 3 to 4 B at the peak | Not needed, and it costs half as many merges again |
| One table with 8-byte slots in the delta, no vertex nodes, an index from identity to block, buffer sizes in steps of 1.5 | 9 B at the peak, measured only together | Chosen |

Old files are converted when a replica is loaded, instead of being read in place. That removed the second index layout from the read path. A converted full
shard was byte-identical to one that the new code loaded and wrote. Seven conversions at once took 10 to 15 s each, for 1 to 2 GB.

A cluster of three processes that `ccd0378` had written, with one node behind, had the same export after the upgrade and passed `verify`, and each shard's three files were equal.

## Result

Bytes per edge after a checkpoint and at the latest time of the next one.

| Keys | Edge properties | Before | After |
|---|---|--:|--:|
| 16 hexadecimal digits (the workload) | The workload's | 127.8-155.8 | 94.8-107.5 |
| 16 letters and digits | The workload's | 127.8-155.8 | 111.3-127.8 |
| 16 printable ASCII characters | The workload's | 127.8-155.8 | 119.6-137.5 |
| 8 Cyrillic letters, which are not packed | The workload's | 127.8-155.8 | 127.8-147.0 |
| UUIDs of 36 characters | The workload's | 211.7-255.0 | 174.6-198.9 |
| 16 letters and digits | None | 101.6-129.4 | 85.0-99.0 |
| 16 letters and digits | Also a double, a boolean and 0 to 39 bytes of text | 194.9-230.9 | 178.4-200.7 |

The Cyrillic row is the gain of the delta's layout by itself: 204 B per payment instead of 260. With the workload's keys it is 165 B.
A delta that holds the whole shard fell from 246 to 158 B per edge.

## Time

The guess was that records of 45 B instead of 61 would make reads and applies a tenth faster. They did not: the lines of one range load in parallel, and the number
of dependent misses is unchanged.

`StoreBenchmark` on the idle 32-vCPU machine, `ccd0378` and `b735a09` alternately on two sets of cores, three runs each. Times per payment are means of the last three rounds.

| | Before | After |
|---|---|---|
| Reads, µs per payment | 22.4, 23.2, 26.2 | 23.4, 25.2, 26.4 |
| Lookups | 2.1, 2.1, 2.4 | 1.9, 2.1, 2.2 |
| Applies | 8.7, 9.1, 10.2 | 8.0, 9.3, 9.3 |
| Load, µs per half | 0.78, 0.80, 0.81 | 0.87, 0.92, 0.95 |
| First checkpoint, ns per edge | 697, 819, 841 | 631, 660, 696 |
| Second checkpoint | 342, 396, 460 | 276, 361, 366 |
| [Import](import.md) on `box`, thousand edges/s; the lowest of each was the first run of a series | 885, 991, 1,060 | 884, 1,053, 1,104 |

Separate processes differ by more than the versions do. So both versions were also loaded into one JVM, by two class loaders, and took turns on one thread every few
thousand payments. That gave the ratios below, two or three runs each, on a busy machine.

| New over old | Load | Reads | Lookups | Applies |
|---|--:|--:|--:|--:|
| `b735a09` | 1.01, 1.02 | 1.05, 1.06 | 0.96, 0.98 | 0.98, 0.99 |
| An insertion reuses the block that its prefetch found; constant alphabets in `decodeKey` | 0.97, 0.99 | 1.06, 1.07 | 0.95, 1.01 | 0.97, 1.02 |
| The same, with packing turned off | 1.00, 1.00 | 1.09, 1.11 | 0.97, 0.97 | 0.99, 0.99 |
| With packing, and one in eight of the neighbor reads, as behind the cache of list heads | 0.98-0.99 | 1.01-1.05 | 0.95-0.99 | 0.97-0.98 |

So a list that is read from the store costs about 6% more, and a tenth more if its keys cannot be packed. That is the price of the variable key layout.

The cluster reads longer runs and applies smaller batches, and there the store became cheaper. These are percentages of server CPU, from async-profiler on all nodes of `box` for 7 s, at a steady
70,000 payments/s and scale 0.01; one run each. At that scale nearly all edges are in deltas.

| Part | Before | After |
|---|--:|--:|
| Applying mutations | 4.46 | 3.80 |
| Encoding them | 1.35 | 1.41 |
| Lookups of edges and endpoints | 1.31 | 1.16 |
| Prefetching lists | 1.43 | 1.44 |
| Sums over runs, now one loop | 0.37 | 0.25 |
| Other decoding | 2.66 | 2.62 |
| Total | 11.6 | 10.7 |

Applying a backlog of 1.5M halves, as a restart does, took 337 to 542 ms before and 295 to 431 ms after, in twelve warm rounds each. A backlog arrives in hash order, which crowds the start of a
sorted table, so a probe switches to binary search after 24 slots.

These attempts were removed again:

| Attempt | Result |
|---|---|
| Overlapping the delta's and the snapshot's misses in a single edge lookup | Within the noise |
| Constant alphabets in `encodeKey` and `decodeKey` | None |
| Doubling delta buffers, instead of steps of 1.5 | 3% of an import's applies, for more memory |

## UUIDs

A UUID took 28 B as base64 text, and an edge has up to four keys. Format 8 stores it in 17 B, in either case and after a prefix of up to 15 bytes.
The 32 headers that this needs were lengths of unpacked keys, so a non-ASCII key of 31 to 62 bytes now takes one byte more.

Bytes per edge by the method above, with the workload's properties. The counts are deterministic.

| `KeyFormat` | Keys | Format 7 | Format 8 |
|---|---|--:|--:|
| `HEXADECIMAL` | 16 hexadecimal digits | 94.8-107.5 | 94.8-107.5 |
| `UUID_TEXT` | UUIDs | 174.6-198.9 | 129.2-144.8 |
| `PREFIXED_UUID` | `pay_` and a UUID | 187.3-213.4 | 146.0-164.5 |
| `PRODUCTION` | UUIDs for vertices; `pi_` and 24 letters or digits for edges | 162.2-186.0 | 139.5-159.2 |

The target of 140 B holds after a checkpoint, but not at the latest time of the next one.

The payment key stays at 22 B. Its 24 random characters hold 17.9 B of entropy, so no codec can save more than 3 B beside the header. Not built:

| Option | Saving per key, by arithmetic | Why not |
|---|--:|---|
| Base 62 instead of 6 bits per character | 0 B | 143 and 144 bits are both 18 bytes |
| A dictionary of prefixes such as `pi_` | 2 B | A prefix can be personal data, which would outlive its erasure. Replicas that convert snapshots of different indexes would also number the prefixes differently |
| Dropping a UUID's version and variant bits | 0 B | 122 bits still take 16 bytes |

# Packed log entries

## Problem

Two targets were missed: 1.35M vertex writes/s, and an import of 1M edges/s.

Vertex writes were assumed to be limited by the generator or by server CPU. They were limited by the disk. At 1.0M/s the
generator's threads were 50% busy and the loops 40-55%, while the disk wrote 930 MB/s: about 150 bytes per write, to the WAL and
to a segment, on three replicas. At 1.3M/s it wrote 1,280 MB/s and latency rose to seconds.

The import was limited by server CPU. Each of an edge's six applies expanded 163 bytes with zstd (5.8% of a node's samples),
decoded a `Change` and looked up five symbols to encode a store record (12.2%), and every replica copied the out half into an
outbox (2.3%).

## Options

| Option | Bytes per half | Status |
|---|--:|---|
| zstd 1 of the plain records | About 52 | The previous design; see [entry-compression.md](entry-compression.md) |
| Records with the store's own symbol ids | 74 | Not built. It saves one byte store per property, but the log would depend on the leader's store, and a new symbol would need a second path |
| Records in the store's layout, with a dictionary per entry | 74 | Chosen for six or more changes |
| The same, then zstd 1 | 39 | Chosen for bulk entries |
| The same with two hexadecimal digits per byte, without zstd | About 50 | Not built. It helps only such keys |

Packing is a pure function of the plain payload and is exactly reversible, so streams and repair needed no change. The price is
version 3 of the peer protocol, and so an upgrade with all nodes stopped.

## Result

Vertex writes on three nodes of 8 cores, one profiled run each:

| Writes/s | Before: MB/s, p99 in ms | After |
|--:|---|---|
| 1.0M | 930, 12.3 | 480, 11.7 |
| 1.3M | 1,280, 967 | |
| 1.4M | | 610, 23.8 |
| 1.6M | | 700, 42.8 |

At 1.4M/s the loops and the generator's threads are both about 70% busy. The same build had the smaller changes of
[write-path.md](write-path.md#a-second-pass), but the loops' CPU time per write fell by only 6%.

In the import, per edge, from the profiles of one node:

| Part | Before, µs | After, µs |
|---|--:|--:|
| zstd, expanding | 1.6 | 0.7 |
| Decoding changes and encoding records | 3.3 | 2.1 |
| Outboxes | 0.6 | 0.3 |
| zstd, compressing | 1.0 | 0.9 |
| Packing | | 0.6 |

The second node led more shards than the first (39% against 17% of its applies), which overstates the last three rows after the change.

## Outboxes of followers

An outbox holds encoded `Change`s, so a follower would have had to unpack each out half. Only a leader and a checkpoint read
outboxes, and a mirror is trimmed within a second. A follower now keeps a reference to the entry instead, and copies its mirrors
only when it starts to lead, takes a checkpoint, or holds 2 MiB of such entries. That limit answers the objection in
[mirrors.md](mirrors.md), that an unavailable target would retain whole batches. The time that the copy adds to a failover was not
measured alone.

## Wrong guesses

- Half the input was expected to halve zstd's compression time. It hardly changed: the time follows the number of matches.
- Making matches rare did not help either. On packed bodies, a minimum match of 7 with hash tables of 6 to 10 bits took 182-208 ns per
  change, against 171-257 ns, and gave 43-48 bytes instead of 39. Level -1 took 173 ns for 58 bytes. The library does not expose
  the parameter that keeps Huffman coding at negative levels.

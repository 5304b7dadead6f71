# The distance to 100,000 payments/s

With a rack down, 16 cores serve the load, so 100,000 payments/s allows at most 160 µs per payment with no idle time, and about
135 µs within the latency limits.

## Where the time goes

async-profiler on one surviving node for 8 s, at 52,000 payments/s and scale 0.03, with a rack down. The floors are estimates from the
hardware figures in `batching.md`: a dependent cache miss costs 165 to 465 ns, and a loopback write with its wake-up about 13 µs.

| Part | µs per payment | Floor | Why it is higher |
|---|--:|--:|---|
| Prefetching 21 edge lists | 25 | 11 | Up to four dependent misses in two layers, under nested paging. The floor is the measured time in the loads themselves |
| Decoding 215 edges | 33 | 10 | Opening and merging the layers of a list costs as much as reading its ten edges; snapshot bytes are checksummed |
| Shard locks, and framing of the calls | 18 | 5 | A lock's cache line moves between cores for nearly every list |
| Coordinator: replies, distinct neighbors, paths, responses | 42 | 15 | General operators, and request state that has left the 1 MiB L2 cache during each wait |
| Decoding and starting five requests | 13 | 5 | Validation, and plans that are not cached |
| Evaluation, mirrors and write replies | 17 | 7 | Most mirror batches hold one edge |
| Raft, segments and four applies | 26 | 10 | An entry holds one or two changes, so its misses do not overlap |
| Sockets between nodes | 28 | 9 | Each of four loops writes to three peers per cycle. The floor is one write per pair of nodes, which adds two hand-offs per hop |
| gRPC and streams | 24 | 10 | 6.5 KB of responses, and a wake-up of the client per write |
| Polling, pauses, dispatch and hand-offs | 20 | 5 | Paid per cycle, and a cycle has only two or three payments |
| WAL thread, segment writes, collector and compiler | 18 | 10 | A sync is two exits to the hypervisor |
| Total | 264 | 97 | |

No part has more than a sixth of the total. Longer cycles would amortize the last four rows, but a write waits for about twelve cycles
and two syncs in turn, and its p99 is twice its median. The limit of 25 ms therefore caps a cycle near 0.8 ms.

## Smaller attempts

Most gains are smaller than the difference between two runs, so they are read from the profile's share of the changed code.

| Attempt | Gain in server CPU | Kept |
|---|---|---|
| Normal trap limits in the compiler | None beyond noise, and they lengthen a failover (`failover.md`) | No |
| Parallel collector with a 128 MiB young generation and huge pages | None in the store; pauses of 6 to 15 ms, five times a second | No |
| A loop of its own for collecting neighbors | 19 to 9 µs, 4% | Yes |
| Not waking the WAL thread while it is paced | 8 µs, 3% | Yes |
| Responses in every other cycle, and no copy before gRPC | 23 to 14 µs, 3% | Yes |
| No log tail in memory for a dead follower | Collector 16 to 3 µs, 5% | Yes |
| Huge pages for the code cache and the heap (`MADV_COLLAPSE` on one of three running nodes) | None: that node used 1.09, 1.10 and 1.12 times the CPU of an unchanged one | No |
| Caching traversal plans by their encoded request | Decoding and start 17 to 13 µs, 1.5% | Yes |

Estimated and not built: a cache of encoded list results (5%, for 14 to 28% more memory on leaders), and a second, flat executor
for the commonest traversals (12%, but the semantics would be written twice).

## The total

Steady searches with 10 s trials gave 46,265 payments/s twice for `1b9de79`, and 58,423, 58,423 and 70,108 for `1ed8b31` on another
machine: 1.26 times as much. The rated load rose by more, mostly because a failover and a repair now cost less. `1b9de79` passed at
14,000/s on a host that may have been slower, and was not searched again.

# The distance to 100,000 payments/s

With a rack down, 16 cores serve the load, so 100,000 payments/s allows at most 160 µs per payment with no idle time. A failover needs
spare capacity: runs pass while the survivors are about 85% busy, which allows 135 µs. A payment costs 175 µs.

## Where the time goes

async-profiler on one surviving node for 4 s, at 70,000 payments/s and scale 0.01, with a rack down, on a quiet host, at `f0bc209`.
Three other windows of that run had totals of 186 to 195 µs. The floors are estimates from the hardware figures in `batching.md`: a dependent
cache miss costs 165 to 465 ns, and a loopback write with its wake-up about 13 µs.

| Part | µs per payment | Floor | Why it is higher |
|---|--:|--:|---|
| Reading about 17 cached list heads | 10 | 5 | Two dependent misses each, and a copy that is validated before it is used |
| Prefetching and decoding the other lists | 13 | 7 | Up to four dependent misses in two layers, with few lists in a batch to overlap; snapshot bytes are checksummed |
| Shard locks, and framing of the calls | 6 | 3 | Each of ten calls carries its operator, and each list its leadership claim |
| Coordinator: replies, distinct neighbors, paths, responses | 29 | 12 | General operators, and request state that has left the 1 MiB L2 cache during each wait |
| Decoding and starting five requests | 8 | 4 | Validation, and a plan whose window changes every millisecond |
| Evaluation, mirrors and write replies | 15 | 7 | Most mirror batches hold one edge |
| Raft, segments and four applies | 22 | 10 | An entry holds one or two changes, so its misses do not overlap |
| Sockets between nodes | 22 | 8 | Each of four loops writes to three peers per cycle. The floor is one write per pair of nodes, which adds two hand-offs per hop |
| gRPC and streams | 22 | 10 | 6.5 KB of responses, and a wake-up of the client per write |
| Polling, pauses, dispatch and hand-offs | 16 | 5 | Paid per cycle, and a cycle has only three payments |
| WAL thread, segment writes and collector | 12 | 9 | A sync is two exits to the hypervisor |
| Total | 175 | 80 | |

No part has more than a sixth of the total, so the missing 40 µs would take halving the four largest.

## Attempts

In the order in which they were made. Most gains are smaller than the difference between two runs, so they are read from the profile's share of
the changed code, or from a switch that changed within one run. The figures of the first eight are from slower hosts.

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
| [A cache of list heads](list-head-cache.md) | 18 µs, 8% | Yes |
| Collecting neighbors and encoding edges without intermediate readers | Those methods went from 11.2 to about 9 µs, 1%, between runs at different rates | Yes |
| Running reads only every 1.5 ms, in larger batches | None: 198 against 198 µs at 50,000/s, and 176 against 180 at 70,000/s | No |
| Cycles of 1 or 1.2 ms instead of 0.6 | 5.6% at 50,000/s and 4.4% at 70,000/s, for 2.5 to 4 ms more per write. It vanishes at the rated load, where cycles are that long by themselves | No |
| Loading the state of 16 waiting requests together before they continue | None: the coordinator took 31 and 33 µs with it, and 32 and 29 without | No |
| `prefetchw` at a distance of 512 bytes for allocation, instead of `prefetchnta` at 256 | None, see below | No |
| No loop unrolling, unswitching, strip mining or range check elimination | None, see below | No |

The JVM options were given to different nodes of one run, and swapped in a second run with the same seed. User time of the loops in the first run over that
in the second was 1.03 for the node that lost both sets, and 1.03 for the node that gained both.

Estimated and not built: a second, flat executor for the commonest traversals (9%, but the semantics would be written twice), and sending a mirror
before its source has committed (a third of a write's latency and no CPU, but the target would need a log of tentative changes).

## The host

Steal time of 3 to 6 cores once began and ended with a series of checkpoints. A synthetic test then wrote 400 MB/s to new and old files and touched
fresh memory at that rate, beside 16 paced threads, and had none. Later runs with checkpoints had little, so it was probably other guests.

Hosts differ more than most changes do. Steady searches gave 58,423 payments/s for `1ed8b31` on one, and 72,000 for `a5360a3`, whose code is nearly the same, on another.

# The distance to 100,000 payments/s

With a rack down, 16 cores serve the load, so 100,000 payments/s allows at most 160 µs per payment with no idle time. A failover needs
spare capacity: runs pass while the survivors are about 85% busy, which allows 135 µs. A payment costs 147 µs while the host is fast.
The same work takes up to a third longer when it is not, and a run must pass in its slowest half minute.

## Where the time goes

async-profiler on two surviving nodes for 14 s, at 90,000 payments/s and the full scale of 0.05, with a rack down, on a quiet host, with the read path
of `89a5c29`. The floors are estimates from the hardware figures in `batching.md`: a dependent
cache miss costs 165 to 465 ns, and a loopback write with its wake-up about 13 µs. During a run, a dependent read over 64 MiB took 480 to 540 ns.

| Part | µs per payment | Floor | Why it is higher |
|---|--:|--:|---|
| Reading about 17 cached list heads | 8 | 5 | Two dependent misses each, and about nine cache lines |
| Prefetching and decoding the other lists | 15 | 7 | Up to four dependent misses in two layers, with few lists in a batch to overlap; snapshot bytes are checksummed |
| Shard locks, and framing of the requests | 6 | 3 | Each of ten requests carries its operator, and each list its leadership claim |
| Coordinator: replies, distinct neighbors, paths, responses | 26 | 12 | General operators, and about 20 objects per request that leave the 1 MiB L2 cache during each wait |
| Decoding and starting five requests | 7 | 4 | Validation, and a plan whose window changes every millisecond |
| Evaluation, mirrors and write replies | 13 | 7 | Most mirror batches hold one edge |
| Raft, segments and four applies | 21 | 10 | An entry holds one or two changes, so its misses do not overlap |
| Sockets between nodes | 15 | 8 | Each of four loops writes to three peers per cycle. The floor is one write per pair of nodes, which adds two hand-offs per hop |
| gRPC and streams | 16 | 10 | 6.5 KB of responses, and a wake-up of the client per write |
| Polling, pauses, dispatch and hand-offs | 11 | 5 | Paid per cycle, and a cycle has only four or five payments |
| WAL thread, segment writes and collector | 9 | 9 | A sync is two exits to the hypervisor |
| Total | 147 | 80 | |

No part has more than a fifth of the total. `ccd0378` cost 160 µs at 80,000/s and scale 0.01 on the same machine that day; `f0bc209` had cost 175 µs at 70,000/s.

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
| Spinning instead of sleeping between cycles | None; both windows overloaded, while the host was slowing | No |
| One read call per node and cycle, decoded claims, a cheaper hash for neighbors, and no copy of local replies | 16 to 5 messages per payment. The coordinator fell from 2.2 to 1.8 times the unchanged applies, about 5 µs or 3%. Not measured apart | Yes |
| A list head whose prefix is the answer | 6 to 4 µs, 1% | Yes |
| [Packed keys and smaller deltas](replica-memory.md) | 1% | Yes |
| Parallel collector or G1, with compressed references, huge pages and a 3 GiB young generation | None: 108 µs of Java code on both, and 109 on a node with ZGC. Pauses of 9 to 22 ms. A first run had suggested 10%, but that node was as fast with ZGC | No |
| Balancing loops to within 2.5% instead of 10% | The busiest loop fell from 85% to 82% of a core, twice | Yes |
| Busy clients send every 2 ms instead of every 1 ms | About 1.5% | Yes |
| The compiler's normal inlining limits | 3 µs, 2%, on two of four nodes. They compile for longer after a start | No |
| [Moving work into spare time](spare-time.md) | No CPU; a stall makes under half as many checks late | Yes |
| Postponing checkpoints while a busy node leads a failed node's shards | A checkpoint takes 7 to 14% of a core, 2 to 3% of a node. On `box` they began at 150 s, and now at about 230 s. A longer outage still meets them | Yes |

The two sets of prefetch and loop options were given to different nodes of one run, and swapped in a second run with the same seed. User time of the loops in the first run over that
in the second was 1.03 for the node that lost both sets, and 1.03 for the node that gained both.

Estimated and not built: a second, flat executor for the commonest traversals (9%, but the semantics would be written twice), and sending a mirror
before its source has committed (a third of a write's latency and no CPU, but the target would need a log of tentative changes).

## The host

Steal time of 3 to 6 cores once began and ended with a series of checkpoints. A synthetic test then wrote 400 MB/s to new and old files and touched
fresh memory at that rate, beside 16 paced threads, and had none. Later runs with checkpoints had little, so it was probably other guests.

Hosts differ more than most changes do. Steady searches gave 58,423 payments/s for `1ed8b31` on one, and 72,000 for `a5360a3`, whose code is nearly the same, on another.

The generator's CPU time per payment shows the host's speed, because its work is the same. Within three hours on one machine it ranged from 31 to 44 µs without
overload. At 34 to 36 µs, a build close to `89a5c29` served 90,000 payments/s at full scale through a 54 s outage, with 0.24% of the checks late in 168 s, three quarters
of them at the kill. At 44 µs, `1826ce6` barely passed 72,000/s. Part of that difference is the better batching at higher rates.

So the attempts since `ccd0378` saved 5 to 7% of the CPU in the two alternating pairs on a quiet host, and did not raise the rated load. The failed run at 80,000/s
lost only 127 ms' worth of checks at the kill. It lost the other 900 in about twenty scattered stalls, while its loops were under 85% busy and steal was at most 2%. Their cause is not known.

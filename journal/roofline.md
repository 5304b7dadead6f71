# The distance to the rated load

## `production` with the index

With a rack down, 16 cores serve the load, and latency fails when they are about 80% busy. So 40,000 payments/s allows 320 µs per payment, and 60,000 allows 213.
On `box` a payment cost about 510 µs at 40,000/s, which was overload. **Both targets are missed, and the transport cannot close the gap.**

### The floor of a packet

A C program with two processes, 16 loopback connections and 700-byte messages, in cycles of 1 ms, on a busy shared Intel Xeon guest:

| Operation | µs |
|---|--:|
| An empty cycle: a timed sleep and a poll | 14 |
| Of that, a poll without events; a poll with about 16 | 1.3; 7.9 |
| A `send`: the only one of a cycle; one of 4; one of 16 | 15.5; 7.2; 5.2 |
| A `recv` in those cycles | 3.3; 1.6; 1.1 |
| An empty system call | 0.12 |

Entering the kernel is at most 2% of a `send`, so io_uring's batched submission was not built. The rest is TCP's own work on cold caches.

### Where the time goes

async-profiler on the same machine: three nodes with two loops, 32 shards, 60 clients, scale 0.0005, `--schema index-paid` and 9,000 payments/s, after the changes below. That is 1,500/s per loop, against 1,670 at 40,000/s
on `box`, whose loops have five peers instead of two. There are 2,700 samples, so a share is exact to about one point. The µs are shares of that run's 480, and the floors are estimates.

| Part | Share | µs | Floor | Why it is higher |
|---|--:|--:|--:|---|
| Executing four reads on the index | 15% | 72 | 13 | The floor is a specialized prototype with warm caches. Since then [0.85 times as much](check-cpu.md) |
| Planning, joining and compacting them | 9% | 43 | 12 | Since then [0.47 times as much](check-cpu.md): the response is written once, in compact form |
| Feeding three indexes, and answering their probes | 12% | 56 | 10 | Since then [0.6 times as much](traversal-index.md#the-cpu-of-the-feed), so about 33. Each round still visits every shard on every voter, and a quarter is the apply |
| Six applies, and the streams | 13% | 61 | 15 | Cold lists and tables. Applying 10 to 30 ms of entries together [saved 1%](cheaper-writes.md#the-timeline-of-an-edge) |
| Validation, claims, mirrors and Raft | 13% | 62 | 15 | 9.5 messages between nodes, and now up to three more for the votes on a claim |
| `send` and `recv` | 7% | 32 | 18 | About three packets each way |
| TLS, HTTP/2 and gRPC for clients | 9% | 42 | 8 | Since then [0.85 times as much](check-cpu.md) for checks, without gRPC's deframer |
| TLS and frames for peers | 5% | 24 | 5 | BoringSSL itself is about a third |
| Polls, sleeps, timers and hand-offs | 12% | 57 | 12 | Per cycle |
| WAL thread | 4% | 20 | 10 | |
| Compiler, collector and other threads | 2% | 12 | 2 | No collection fell into the profile; an earlier one had 3.5% |
| Total | | 480 | 120 | |

Wrong guess: that packets and cycles are two thirds of the cost. Here they are a third, and with all of them at their floors a payment would still cost 370 µs. Every part is several times above its floor,
probably for one reason: a loop runs all of this code once per millisecond for one or two payments, so it is never warm. A payment allocates about 13 KB, and no site but the copy of read results has over 4% of it.

### Attempts

A temporary build switched variants every 3 s within one run of that cluster. Figures are µs of the loops and the WAL thread per payment, for adjacent windows. Other processes kept that machine overloaded, so its latencies show nothing.

| Attempt | Result | Kept |
|---|---|---|
| A `Batch` response as one hand-encoded DATA frame (`DirectMessageWriter`) | 483, 488, 522 and 516 became 469, 474, 499 and 495: 3 to 4%. Writing to clients, without `send`, fell from 8% to 5% of the profile, between two runs with different schemas | Yes |
| Netty's object recycling and per-thread buffer pools, which it had silently disabled on the loops | The objects were 6% of the allocation. Its CPU gain was not measured by itself | Yes |
| Polling up to twice more before a cycle's output, so that late input shares its packets | Median 453 (434-460) against 469 (425-494), six windows each. Its purpose is an estimated 2 ms less per write, which only a quiet machine can show | No |
| An index node's probes every 4 ms on one grid, instead of every 1 ms | 455 (448-458) in the same run | No |
| That, and clients wait up to 5 ms instead of 2.5 to share a check's packet | 443 (393-478) in the same run | No |
| Followers apply in batches every 4 ms, after the output | 441, 500, 510 and 428 against 469, 474, 499 and 495 | No |

The last four are within the noise, and each changes latency. Polls between cycles, and applies after the output, were [later kept](cheaper-writes.md#the-timeline-of-an-edge) for their latency.

| Not built | Reason |
|---|---|
| A shard on the same loop of every node | `Node.assignLoops` already does that. The remaining hand-offs are those of claims, mirrors and client connections |
| TLS records without Netty's `SslHandler` | Its own code is about 3% of the profile |

**The next measurement is the layout.** With `--dedicated-index-nodes`, three nodes of `box` hold all replicas, and the other three only the index. Replication then has 24 directed links instead of 120, a client
writes to three nodes instead of six, and no check delays a write's loop. With two loops per node on the shared machine, it served 22,000 payments/s at 453 µs each, with 0.67 peer writes per payment,
84% timely checks and no violation. Its only run on `box`, at 40,000/s with the temporary build and `admission.target_latency=1s`, timed out without figures. **One node's process had ended during that run.** No log was kept, so the cause is unknown.

## The standard workload, before the index

With a rack down, 16 cores serve the load. Write p99 reaches its limit when they are about 80% busy ([write-latency.md](write-latency.md)), so
100,000 payments/s allows 128 µs per payment. A payment costs about 185 µs, which puts the limit near 70,000/s, or a little lower
while the rack returns. **The target is missed by 57 µs, and no
known change closes more than a few.** An earlier build cost 147 µs on a faster host; see [the host](#the-host).

### Its profile

async-profiler on two surviving nodes of `7f8456f6` for 10 s, at 70,000 payments/s and scale 0.01, with a rack down. The generator took 45 µs per payment.
The total is from the threads' CPU clocks in a run at 72,000/s. The floors are estimates from the hardware figures in `batching.md`: a dependent
cache miss costs 165 to 465 ns, and a loopback write with its wake-up about 13 µs. The fleet's shares are of one node of `4a59bace` at 50,000/s, where a payment cost 820 µs.

| Part | Share | µs | Floor | Fleet | Why it is higher |
|---|--:|--:|--:|--:|---|
| Reading lists and cached heads | 19% | 36 | 15 | 14% | Two to four dependent misses per list, with few lists in a batch to overlap |
| Coordinator: plans, replies, neighbors, responses | 16% | 29 | 16 | 11% | A request's objects leave the 1 MiB L2 cache during each wait ([batch-executor.md](batch-executor.md)) |
| Barrier and leader claims | 7% | 13 | 2 | 7% | Checked per request and shard, partly on cache lines that another loop writes for each entry |
| gRPC and streams | 11% | 21 | 10 | 15% | 6.5 KB of responses, and a wake-up of the client per write. The streams' own code is 2.3% |
| Writing to peers, and reading all sockets | 8% | 15 | 8 | 15% | Each loop writes to each peer. Shared connections save 4% of the total, and add 3 ms to a write |
| Polling, pauses, dispatch and hand-offs | 8% | 15 | 5 | 17% | Paid per cycle and message. The fleet's share includes decryption |
| Four applies; six on the fleet | 11% | 21 | 8 | 5% | About 5 µs per edge half, spread over 70 methods |
| Validation, evaluation, mirrors and write replies | 8% | 15 | 7 | 5% | A look-up per write, and most mirror batches hold one edge |
| Raft and closing entries | 3% | 6 | 2 | 2% | 3.3 messages per payment with all racks up |
| WAL thread and segment files | 5% | 9 | 7 | 8% | A sync is three wake-ups and two exits to the hypervisor |
| Collector and compiler | 3% | 5 | 2 | 2% | 45 KB allocated per payment, a sixth of it by writes |
| Total | | 185 | 82 | | |

The write path is 28% of the total. Even at its floor it would save 27 µs, under half of the distance.

With all racks up at 60,000/s, `4a59bace` sent 21.7 messages per payment: 14.0 read calls and replies, 2.8 barrier probes and reports, 2.0 appends,
1.3 acknowledgements, 1.5 mirror calls and replies, and 0.02 commit notices. `6aa9e70` sent 7 in a rated run, with one read call per node and cycle.

## Batching writes across shards

The guess was that entries of one or two changes make the write path expensive, because 3 shards had cost 0.70 times as much as 64. Its cost follows the
changes instead. Variants alternated within one run, every 110 or 250 ms: on `box` with a rack down at 68,000/s, or on three 2-core nodes with 16 shards at
17,000/s, which have the same load per shard. Total CPU repeats within about 1%, so applies were also timed.

| Candidate | Method | Gain in server CPU | Kept |
|---|---|---|---|
| Fewer entries, and so fewer Raft messages, WAL records and segment records | `log.entry.interval=3ms` leaves a third of all of them | 1.7% on `box`, for 2.6 ms more per write | As a setting |
| One append and acknowledgement per peer and cycle | Not built. They already share a frame | Less than the row above, and than Raft's 3% | No |
| No separate commit notices | Counted | None: 0.02 per payment. At low load they keep followers current | No |
| Applying a cycle's entries of all shards with shared prefetching | Prototype, which let reads miss queued changes | 3% of the applies, 0.6% | No |
| One entry decoder per thread instead of per shard | Prototype | 1% of the applies | No |
| Prefetching the look-up of a single write | Prototype | Evaluation took 10% longer | No |
| No packing of entries under 8 KB | Prototype | 0.5 to 0.9%, for more bytes on the disk | No |
| Half as many WAL syncs | Prototype | None, for 1.8 ms more per write | No |
| Overlapping an edge's two commits | [Prototype](mirrors.md#the-prototype) | None; a quarter of the latency, but unsafe | No |
| No commit for the caller's `request_id` | [Built](request-id-reuse.md) | The remaining claim costs 1.4% | Yes |

## `production` before the index

60,000 payments/s allows 213 µs each, and a payment costs 730 to 760 µs at 25,000 to 30,000/s. [Its profile](vertex-filters.md) before the row cache had 30% in reads, mostly about a hundred vertex
lookups per check, 29% in sockets, HTTP/2 and TLS, 18% in writes and streams, and 14% in coordination. With [60 clients](small-clients.md) a payment takes about six packets, which
no batching in the server removes. Reaching the target would need fewer lookups and one packet each way per check; neither is built.

## Earlier attempts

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

## The host

Steal time of 3 to 6 cores once began and ended with a series of checkpoints. A synthetic test then wrote 400 MB/s to new and old files and touched
fresh memory at that rate, beside 16 paced threads, and had none. Later runs with checkpoints had little, so it was probably other guests.

Hosts differ more than most changes do. Steady searches gave 58,423 payments/s for `1ed8b31` on one, and 72,000 for `a5360a3`, whose code is nearly the same, on another.

The generator's CPU time per payment shows the host's speed, because its work is the same. Within three hours on one machine it ranged from 31 to 44 µs without
overload. At 34 to 36 µs, a build close to `89a5c29` served 90,000 payments/s at full scale through a 54 s outage, with 0.24% of the checks late in 168 s, three quarters
of them at the kill. At 44 µs, `1826ce6` barely passed 72,000/s. Part of that difference is the better batching at higher rates.

So the attempts since `ccd0378` saved 5 to 7% of the CPU in the two alternating pairs on a quiet host, and did not raise the rated load. The failed run at 80,000/s
lost only 127 ms' worth of checks at the kill. It lost the other 900 in about twenty scattered stalls, while its loops were under 85% busy and steal was at most 2%. Their cause is not known.

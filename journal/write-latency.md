# Write latency near saturation

## Problem

With a rack down at 68,000 payments/s, the nodes of `box` use 3.1 of their 4 cores, and write p99 is already 23 ms. So the write limit of 25 ms
sets the rated load before the CPUs do. An edge waits about 13 times for a loop's next cycle, and twice for the WAL. At 60,000/s its median of 8.9 ms has
2.6 ms outside the coordinator, two commits of 2.3 ms, and 1.7 ms for the mirror and its reply. A sync takes only 0.4 ms.

Each comparison below switched its variants within one run, every 0.1 to 0.5 s. Medians and CPU then repeat within about 2%. One stall can decide a p99.

## Hand-offs

Sharing one connection per peer, and sending only after a cycle's reads, save CPU on 30 machines ([loop-threads.md](loop-threads.md)). They add up to two
waits to each of an edge's six messages between nodes. `box` with a rack down, 72,000/s, scale 0.005, about 5 s per variant:

| Connections | Output | Write p50 / p99, ms | Check p50 / p99, ms | Cores per node |
|---|---|--:|--:|--:|
| Shared | After the reads | 16.6 / 41 | 10.6 / 27 | 3.09 |
| Shared | Before | 15.2 / 28 | 9.5 / 22 | 3.09 |
| Per loop | After | 13.4 / 26 | 9.2 / 24 | 3.23 |
| **Per loop** | **Before** | **12.0 / 23** | 8.5 / 22 | 3.23 |
| Per loop | Before and after | 11.6 / 27 | 8.2 / 27 | 3.33 |

At 17,000/s sharing saves 15% of the CPU, and cycles are short. So a small cluster uses the first row below half utilization, and the fourth above it.

## The WAL thread waited for the loops

Scheduler events of three 2-core nodes, for 10 s at 65% utilization, had 208 waits of over 1.5 ms of the WAL thread behind a loop. Next were 132 waits of a
loop behind an `io` thread; the collector, the compilers and the scrub caused 23 together. The likely cause is that a waking thread preempts only one whose
deadline is later, and the kernel next compares them at its tick. At 23,000 payments/s:

| WAL thread | Write p50, ms | Commit p99, ms | Sync p99, ms |
|---|--:|--:|--:|
| Time slice of 200 µs (before) | 14.3 | 10.4 | 3.0 |
| 100 µs | 14.2 | 9.7 | 3.1 |
| **100 µs and nice -10** | **13.7** | **8.3** | **2.1** |
| 200 µs, and loops read their CPU clock every 300 µs, which makes the kernel compare | 14.0 | 8.3 | 2.1 |

The last needs no privilege, but relies on a side effect. A node without the privilege keeps the second row.

## The rack's return is the limit

At 68,000/s the outage itself had write p99 of 21 ms. After the restart, 124,000 writes and 27,000 checks were late; a full run allows 204,000 and 20,400.
Three runs at 70,000 and 72,000/s were worse. The guess was the cost of the repair, but that is 1% of a survivor's samples. Once the restarted nodes used their 8 cores,
and before the disk's traffic rose, the machine's stolen time went from 0.1 to over 1 core, and the survivors' loops from 70 to 80% of a core.

The loops then also waited 5 to 10% of the time for a CPU. So they were saturated just below the 85% of CPU time at which hedges stop and a repair slows down. Without
hedges of hops, in alternating seconds of that run, check p99 was 35 instead of 60 ms. So a coordinator now stops hedging at 78%. Counting the waits as utilization was not tried.

While the heap was being touched after a start, write p99 per second was mostly 21 to 33 ms in one run and 15 to 27 ms in another. With a heap that was touched at launch, it was 14 to 19 ms.

## Frames of writes that skip the pacing

On [30 machines](fleet-latency.md#method), a prototype sent these frames at the end of their cycle. Seven windows of 2 s per variant:

| Sent at once | Write p50 / p99, ms | Late checks, % | Frames/s per node |
|---|--:|--:|--:|
| **Nothing** | 34 / 62 | 1.0 | 6,760 |
| Raft acknowledgements | 30 / 58 | 1.7 | 7,520 |
| Mirrors and their replies | 32 / 57 | 1.9 | 8,180 |
| Both | 28 / 52 | 1.6 | 8,990 |
| Also appends | 28 / 53 | 3.3 | 10,440 |

None reaches the write limit, and each makes more checks late.

## No gain

| Attempt | Result |
|---|---|
| A sync in every cycle instead of every second | Write p50 11.2 instead of 11.7 ms for 1.5% more CPU on `box`, and 0.2 ms for 8% on 2-core nodes |
| A sync in every fourth cycle | 1.8 ms more, and no CPU saved |
| Reads for 350 instead of 700 µs per cycle | 11.9 against 11.7 ms |
| Cycles of 0.9 instead of 0.6 ms | 5% less CPU, and 2.3 ms more |
| Blaming the collector. ZGC starts two phases every 3 s on each node, and each costs the loops about 25 ms in method entry barriers | Write p99 was 23.8 ms within 100 ms of a phase's start, and 22.2 ms otherwise |
| The parallel collector (a separate run) | Pauses of 11 to 34 ms, and write p99 of 24 instead of 17 ms |

# Batching and thread scheduling

All runs use half of the `box` profile (3 nodes of 4 cores, 32 shards, scale 0.01, 150 consumers) on
half of a 32-vCPU VM whose other half was building and testing. They are single runs, or variants
switched inside one run, so read them as directions.

## The hardware

| Measurement | Result |
|---|---|
| Dependent random read over 512 KiB, 8 MiB, 128 MiB, 2 GiB | 10, 130, 231, 465 ns (315 with huge pages) |
| First touch of memory | 0.65 to 3.75 s per GiB |
| Unmapping 4 KiB pages | 151 ms per GiB |
| 16 KiB direct write and fdatasync | 3,968/s from one file, 13,100/s from six |
| Sequential write | 2.5 GiB/s |

The first roofline (110-130 µs per payment) assumed a usable L3 cache. Here only the 1 MiB L2 is fast,
so whatever waits for a message is cold when the message arrives.

## Where the time goes

Profile at 25,000 payments/s, 345 µs of server CPU per payment, before the later work on replies and apply:

| Part | µs |
|---|--:|
| Coordinator: replies, next hop, response | 69 |
| Reading about 23 edge lists | 56 |
| Six applies | 38 |
| Decoding and starting five requests | 21 |
| Compiler and collector | 26 |
| WAL thread | 15 |
| Writes to peers | 16 |
| gRPC writes | 14 |
| Write evaluation and mirrors | 10 |
| Polling, wake-ups, dispatch, Raft, streams and the rest | 80 |

The profile is flat: no method has more than 4.3% of its own. Much of the cost is per cycle, not per
payment: two nodes used as much loop CPU each as three at the same 15,000 payments/s.

## What was wrong

Loops were 60% busy, and yet the median write took 20-30 ms. Wrong guesses, in order: G1's pauses (real,
35-50 ms, but ZGC left the median alone), long cycles that hold back their output (bounding them changed
nothing measurable), and uneven loops (`LoopBalancer` evened them out, with no gain by itself).

The cause was the kernel's scheduler. `schedstat` showed the loops of a node waiting 40-120% of a core in
run queues while the node's cores were a third idle.

Median write in ms at 30,000 payments/s, four one-second samples each:

| Least time between cycles | Unbound | Each loop bound to a CPU |
|---|---|---|
| 0 (immediate) | 33, 35, 66, 40 | 9, 8, 7, 21 |
| 150 µs | | 9, 8, 10, 9 |
| 400 µs | 34, 28, 20, 26 | 21, 10, 11, 11 |
| 300 µs, spinning | 10, 9, 10, 12 | 7, 9, 7, 7 |

Spinning is a little faster, and takes the CPU that the compiler and checkpoints need. At 23,000/s through
a rack restart, 250 µs gave a median of 9.0 ms and 400 µs gave 13.8 ms, for the same CPU (374 and 377 µs);
that pair also differs by two read fixes. At low load nothing is timed: pacing starts at 24 unanswered
requests. [timed-batching.md](timed-batching.md) has a later comparison.

Binding left spikes of 50-200 ms without any long cycle or slow fsync. A bound loop cannot leave a CPU
that a collector thread has taken, and then waits a whole time slice on every hop. Write p99 in ms over
twelve one-second samples at 24,000 payments/s:

| Variant | Median | Worst |
|---|--:|--:|
| Default priorities | 22 | 77 |
| Collector at nice 10 | 16 | 52 |
| And short time slices for loops and WAL (chosen, with nice 12) | 16 | 23 |
| Collector and compiler as `SCHED_IDLE`, short slices | 13 | 16 |

`SCHED_IDLE` was rejected because any other busy process could then starve the collector.

## Overload

With 2,048 active requests per loop, scanning the table of calls for timeouts took 12% of an overloaded
loop. Calls now keep their due times in an array. Only 512 requests are active, and the rest wait encoded.

## The half profile misled

Half of the profile nearly passed a rack restart at 16,000 payments/s, which suggested 32,000 for the whole. The whole
profile overloaded at 36,000, failed at 20,000 and passed at 14,000 (`docs/performance.md`). Two things were missing from the proxy:

- Five peers instead of two: 9.5 network writes per payment at 20,000/s, against 2.3 on the half profile at 16,000/s.
  Loops were 60-75% busy at 20,000/s with all racks up. One connection per pair of nodes, instead of one per loop and
  peer, is the next thing to try.
- Checkpoints, which scale 0.01 hardly triggers. The worst seconds of both completed runs came before the kill, and
  in the run that was watched, checkpoints were active then.

At 20,000/s, two of the four silences of over 50 ms were checked against the collector's log, and both matched a
collection with the heap 80-86% full. The heap is now touched at start. That change and the return to a 400 µs interval
went into the passing run together with the lower rate, so neither gain is known by itself.

## A nice value is not enough

At a steady 65,000/s on `box`, loops were off their CPU for 3 to 4 ms about ten times a second on each node, and these stalls ended on
multiples of 4 ms. Context switch events named the cause: the page-touching thread (80 stalls in 4 s), the collector (79) and the
compilers (73). Once such a thread is picked, it keeps the CPU until the next scheduler tick, whatever its nice value.

`IdlePolicyMonitor` therefore uses `SCHED_IDLE` after all, and answers the objection above by giving a starving thread its normal policy
back. Through a 60 s rack restart at 50,000/s, one run each, check p99 fell from 38.7 to 25.2 ms, and late checks from 0.61% to 0.25%.

The first full run then had allocation stalls 3 s after the kill. The survivors' loops no longer paused, the collector got 8% of a core,
and a collection that began at 74% of the heap took 2.4 s. The heap may now be 6 GiB, the collector aims at 64% of it, and its nice
value is 7 instead of 12. These three were changed together.

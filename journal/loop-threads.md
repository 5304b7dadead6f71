# Threads and frames follow the load

[A later trace](fleet-latency.md) replaced the sender described here, and removed the moving of loops between threads.

## Problem

A node of a 30-machine cluster serves 1,700 payments/s, and pays mostly for wake-ups and packets. Operators had to lower
`node.event_loops`, and a fixed timer of 3 ms delayed every message between nodes.

## Method

A temporary build switched variants every 5 s within one run on 30 machines at 50,000 payments/s, with TLS. Figures are medians
over generators or nodes, and ranges are over two or three windows. The hosts' contention changed from run to run, so compare only within a table.

## First form: a self-clocked sender per thread and peer

| Threads | Check p50, ms | Write p50, ms | Cores in the node | TCP segments/s, with the tunnel's own |
|--:|--:|--:|--:|--:|
| 4 | 68-79 | 80-87 | 1.41-1.44 | 108,000-113,000 |
| 2 | 47-55 | 54-59 | 1.10-1.12 | 81,000-86,000 |
| 1 | 44-53 | 46-53 | 1.01-1.02 | 72,000-75,000 |

All were worse than the timer's 36 and 41 ms in the run before. Wrong guess: that self-clocking alone limits the frames. Any frame of the
peer opens the gate, so frames in flight sustain each other: a payment took 9.2 frames instead of 4.7. On this network, latency follows packets.

## Second form: one sender per peer, from nine nodes on (`3d4f4ab8`)

With barrier reads, and two threads unless noted:

| Least gap, answer timeout, cycle | Check p50, ms | Write p50, ms |
|---|--:|--:|
| None, none, 0.6 ms | 47-52 | 33-36 |
| None, 3 ms, 0.6 ms | 44-50 | 33-37 |
| **1.5 ms, 3 ms, 0.6 ms** | 45-46 | 32 |
| 1 ms, 2 ms, 0.3 ms | 44-51 | 31-34 |
| None, 3 ms, 1.2 ms | 52-56 | 38-39 |
| The same with one thread | 67-100 | 48-54 |

The variants also differed in the interval of client responses, and the first in that of WAL syncs. Among the first four, the differences are within the noise.
With leader reads, the chosen and the fourth variant gave 85% timely checks, check p50 / p99 of 33 / 92 ms, write 35 / 80 ms, and 716 µs per payment, at 12M edges.
Against [peer health alone](peer-health.md) that is about a tenth less CPU and write latency, and no gain in timely checks. The runs were not alternated.

A stream linger of at least 50 ms cut the generators' packets by a quarter, with no clear change in latency. Busy nodes now use 30 ms.
Fewer WAL syncs changed nothing measurable.

## Moving loops between threads

Moving replicas or connections between loops would touch every owner of state. So the loops stay, and one thread runs several. Netty's
`ManualIoEventLoop` sets its owner only once; `ServerLoop` replaces it by reflection, and fails at start if that field disappears.
A thread with several loops cannot block in one poll, so only a busy node merges them.

The first policy counted a thread's time awake. Stolen time then kept a node at four threads of 0.27 cores each. Counting CPU time
lowered the cost from 852-862 to 714-754 µs per payment, in consecutive series that also differed in how generators' starts overlapped with runs.
Two loops instead of four cost 650-694 µs in alternation with the latter, at no better latency.

## Where the rest goes

Of a node's 1.2 cores, TLS and socket calls take about two fifths, the WAL 7%, applies 8% and reads 14%. The machine's tunnel and its
kernel workers take another 1.3 cores. The target of 300 µs per payment would need far fewer frames, not faster graph code.

The network model, with rack-local hedged reads, was run beside synthetic loads, in two windows each:

| Beside the model | Check p50, ms | Write p50, ms |
|---|--:|--:|
| Nothing | 21, 22 | 18, 19 |
| 0.85 cores of CPU load | 24, 29 | 19, 24 |
| 800 synced writes per second at most | 23, 26 | 18, 20 |
| 1.7 times the read bytes | 26, 33 | 21, 21 |
| 0.3 times the read bytes | 25, 31 | 20, 21 |

No single one explains why the database has twice the model's median, and the last row shows how large the noise is.

# Where a check's time goes on 30 machines

## Problem

With slow-node avoidance, barrier reads and hedging, 15 to 18% of the checks at 50,000 payments/s were still late without any fault, and half with a
rack outage. Nothing showed where the time went.

## Method

A temporary build appended the coordinator's timings to each response. The generator added its own, and recorded the parts of each check's slowest
traversal. The same build switched variants every 2 to 6 s on all machines at once, because the hosts' contention changes within a minute.
All runs have 30 servers and nine generators of 4 cores, TLS and 12M edges. Figures are those of the median generator. Compare only within a table.

The first trace had a mean of 36 ms: 1.3 in the client, 8 between client and coordinator, 1 in the first hop, **23 in later hops** and 3 for claims.
A probe's round trip had a median of 9 ms and a p99 of 30. A hop waits for the slowest of 8 to 25 calls, so it pays for the tail of the round trip.
Each hand-off between loops adds to that tail, because it needs one more virtual CPU to be running.

## Steps

Two or three windows per variant. Each row includes the rows above it.

| Variant | Late checks, % | Check p50, ms | Packets/s per node |
|---|--:|--:|--:|
| `4a59bace` | 15-18 | 32-34 | 15,000 |
| Frames 3 ms apart instead of 1.5; fewer client packets | 9-10 | 30-31 | 12,000 |
| A call runs on the loop that receives it, and its reply leaves in that cycle (with unbound threads and probes for all shards, both dropped later) | 3.7-6.6 | 26-28 | 12,200 |
| The two ends of a connection alternate | 0.9-1.4 | 21-23 | 11,400 |

Then one thing at a time was taken away from the result. These are three series, with four or five windows per variant.

| Taken away | Late checks, %: without, with | Later hops, ms | Verdict |
|---|--:|--:|---|
| Replies in the cycle of their calls | 5.0, 0.6 | 20.2, 12.8 | Kept; the largest gain |
| Calls on the receiving loop | 5.3, 1.1 | 19.1, 12.5 | Kept |
| One thread per loop (two threads ran four loops) | 2.8, 1.1 | 15.7, 12.5 | Kept, for 20% more CPU |
| Alternation (a 3 ms gap alone) | 1.1, 1.1 | 13.9, 12.5 | Kept: 16% fewer frames and 2 ms, with claims. Less than the first table suggests |
| Hedging of hops | 1.4, 0.6 | 13.0, 12.8 | Kept. Two earlier series, without the next row, showed no gain |
| Followers probe before a hedge arrives | 0.9, 0.6 | 13.7, 12.8 | Kept; within the noise |
| Reads stay on a loop with 30% spare time | 1.0, 0.6 | 13.9, 12.8 | Kept; within the noise |
| A client's hedge uses leaders for its later hops | 0.8, 0.6 | 13.8, 12.8 | Kept; within the noise |
| Responses 4 cycles apart instead of 2 | 1.1, 0.6 | 14.7, 12.8 | Kept for large clusters |
| A probe every 1 ms instead of every half round trip | 1.0, 0.8 | Claims: 1.9, 1.0 | Kept |

Without a visible effect: cycles of 0.3 or 0.9 ms, half as many WAL syncs, a longer stream linger, probes for all shards at a request's start,
the fastest follower for third hops, and a slow-node threshold of 1.3 or 1.5 instead of 1.7. Hedging every client read after 22 ms, as the network
model does, repeated a quarter of the reads and gained nothing.

## Wrong guesses

- **That fewer threads are better**, as [the first measurements](loop-threads.md) said. They were while each thread had its own connections.
  With shared ones, a merged thread only has longer cycles. `45d7d88d` deletes the mechanism, and with it the reflection on Netty.
- That BBR's pacing delays large frames. The sockets' pacing rates were above 2 Gbit/s.
- That the first self-clocked sender limited the frames in flight. Any frame of the peer opened its gate, so two streams of frames sustained each other.
  Frames now carry a number and an acknowledgement.
- That alternation suits small clusters. On `box` at 75,000/s it saved 3% of the CPU and raised write p99 from 15 to 20 ms, so it starts at 7 peers.

## The slowest 0.1%

One traced run of `a5013abe` with a slow-node threshold of 1.5: 104 s and 5.2M checks, with a rack down for 30 s. Each generator kept its 150 slowest checks per
2 s, so the two worst windows, the kill and the launch, are undercounted. Cells give the share of these checks in which the part was the largest, and its mean in ms.

| Part | Whole run | All nodes up | Rack down | Rack returning |
|---|--:|--:|--:|--:|
| The generator was late | 0.2%, 2 | 0.2%, 2 | 0.1%, 2 | 0%, 1 |
| The client waited before a hedge or retry | 18%, 31 | 18%, 12 | 13%, 10 | 7%, 9 |
| Between client and coordinator, with both sockets' queues | 5%, 22 | 8%, 13 | 9%, 18 | 3%, 19 |
| First hop, with a follower's barrier | 12%, 23 | 8%, 9 | 11%, 13 | 8%, 13 |
| Later hops | **64%, 94** | **65%, 46** | **65%, 63** | **77%, 107** |
| Confirming claims | 2%, 5 | 0.4%, 1 | 2%, 4 | 4%, 7 |
| The fastest of these checks, ms | 112 | 74 | 100 | 127 |
| Their share with three hops; with a hedged hop | 64%; 47% | 70%; 63% | 66%; 57% | 63%; 43% |

So most are cycle searches, whose two remote hops reach nearly every node and met a pause on one. The machines with the longest round trips were of two kinds.
Some lost 1.2 to 2.6 of their 4 cores to other guests. Others have processors of half the speed, and were busy for 3.1 to 3.3 cores at any rate,
a third of it in the network's tunnel; their cycles reached 10 to 20 ms. With a rack down, each such machine is in the only majority of its shards.

The network model ran on the same machines 18 minutes earlier, without an outage. It has one thread per node, and no TLS, disk, graph or consumers.
Ranges are over three clients and one or two windows.

| Structure | Check p50 / p99, ms | Late checks | Write p99, ms |
|---|--:|--:|--:|
| Model: leader reads, scattered replicas, 3 ms gap, slow nodes avoided | 15-18 / 36-48 | 0.07-0.9% | 35-44 |
| **This database**, with that structure, all nodes up | 20-23 / 47-50 | 0.6-1.0% | 58-62 |
| Model: copysets, rack-local hedged reads | 11-15 / 22-29 | 0% | 22-26 |
| Model: the same with one leader rack | 11-12 / 22-24 | 0% | 21-23 |

The database is close to the model of its structure. The model's better structures [lost when they were built](placement.md).

# Vertex filters, and the cost of the production variant

## Problem

`4a59bace` could not serve 30,000 production payments/s on `box` (steady, scale 0.01): 0.8% of the checks were timely. A profile of one node gave:

| Part | Share of the node's CPU |
|---|--:|
| Reading and prefetching on the shards, mostly vertex lookups | 30% |
| Coordinating reads, and receiving their calls | 14% |
| Replication, writes and streams | 18% |
| Sockets, HTTP/2 and TLS, for clients and peers | 29% |
| Decoding and planning requests | 3% |

A check that filters accounts by `risk` looks up about a hundred vertices in about 50 shards. Each lookup took the shard's lock twice,
up to four cache misses and a checksum, and had its own choice of replica, leader claim and applied index.

## Method

Real clusters on the shared test machines varied by more than any one change. So the figures below come from a throwaway driver. It loads several
builds into one process, each with a simulated cluster of 6 nodes at scale 0.0005, and alternates between them on one thread every 480 checks.
The figures are µs of CPU per check, the simulated network included, for three windows of 14,400 checks. Compare only the rows of one group.

## Changes

| Build | µs per production check | Verdict |
|---|---|---|
| `4a59bace` | 164, 166, 196 | |
| Rows in the lock-free cache, and one claim per shard and hop (not measured apart) | 132, 143, 166 | Kept: 14 to 20% |
| And a learned number of candidates | 136, 153, 173 | Kept, see below |
| And ids of up to 64 bytes copied and compared by words (`cd723f2b`) | 137, 147, 177 | Removed. A second comparison gave 0 to 2% |

With all of these, but without the plan cache, the `box` run had a check p99 of 38 ms and a write p99 of 37 ms, so it still failed. It is one run, with 40 s of
warm-up instead of 25 s. The shards' share fell from 30% to 19%.

## The number of candidates

A second round of candidates costs two more network round trips. With `3 * (limit + 1)` candidates, a limit of 20 and half of the neighbors passing,
the binomial distribution gives 0.26% of the full lists a second round. That is more than the 0.1% of checks that may be late. If a tenth pass, nearly all need one.

`PassRates` therefore learns the share per condition, and adds 3.3 standard deviations: about 69 candidates if half pass, 30 if nine tenths do, and
410 for a tenth. It costs the benchmark's filter 3 to 7% of its read CPU. The effect on a real cluster's tail was not measured.
The price is that `edges_examined` depends on earlier requests, so a request with its own `max_edges_examined` keeps the fixed factor.

## Not built

These were estimated from the profile, not prototyped.

| Option | Reason |
|---|---|
| Rows cached on the coordinator, validated by a feed of each shard's changes | Every update is a miss on every node, so most checks would keep their round of lookups. At most 10% of the CPU, for a second consistency mechanism |
| Looking up 50 candidates first, and the rest on demand | A quarter fewer lookups, but another round trip for a tenth of the full lists |
| List heads keyed by their edge filter | About 2%, and only for filters whose operands repeat |
| The JVM's default trap or inlining limits | Within the noise of three runs |

## Other requests

The same driver ran each read of the cookbook, and variations of two hops, from ordinary accounts and from hubs. Each figure is one run in a process of its own.

| Gap | Before | After |
|---|---|---|
| `order_by` and `result_filter` decoded each element, and read it by reflection | 2.8 times the unsorted traversal | 1.1 times |
| "Source of funds" stored each edge's identity twice | 47 ms; from a hub, `LIMIT_EXCEEDED` | 25 ms; one of two concurrent hub reads fits. An unchanged request also ran 1.5 times as fast in that run |
| A window with `to_ms` never used list heads | 1.6 times an open window in one run, and equal in another | 1.1 times |

Left: a step without labels costs about twice as much per edge, because it lists the vertex's labels in a `TreeMap` and is not prefetched. Path searches
carry whole edges, at about 1 µs each. Follower reads still take one call per shard.

Two kinds of memory were not counted: the replies of a hop while another node was silent, and responses of up to 64 KiB that waited for a majority.
In a test, 500 such reads held 6 MB on a loop limited to 4 MiB.

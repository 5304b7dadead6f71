# Caching the heads of edge lists

## Problem

Reading a list cost about 2.7 µs on a quiet host: a lock, up to four dependent cache misses in each of two layers, a checksum and a
merge. A risk check reads 21 lists, and a payment changes two. Eighteen of the 21 need only the neighbors of the newest edges.

An earlier estimate gave a cache of encoded results 5% and rejected it. That estimate counted only the decoding. A cache that needs
no lock also saves the prefetching and the lock's cache line.

## Options

| Option | Verdict |
|---|---|
| Results, keyed by the operator's parameters | Rejected: a window that moves with the clock, and the lower bounds of a rising path, never repeat |
| Heads: the newest `limit + 1` neighbors with their timestamps, and the degree | Chosen. Any `from_ms` and any smaller limit select a prefix |
| Updating a head on each write | Rejected: a write would pay for lists that nobody reads again |
| Fixed entries of 512 bytes, direct-mapped | Rejected: one miss instead of two, but 20 neighbors do not fit and two waste the entry |
| A ring buffer per loop, with a shared index | Chosen. A shared ring would let a descheduled writer overwrite another's entry |
| Caching whole edges too | Rejected: 55% of the payments change the list whose edges their check returns |

A cycle search needs whole edges only for the cycle that it returns. It now searches the heads first, and again with whole edges if it
finds one. A search that finds a cycle therefore takes twice the round trips, so other path searches, which usually succeed, do not do this.

## Result

`box` with a rack down, scale 0.05, 50,000 payments/s. A temporary switch turned the cache off and on in adjacent windows of one run, and
async-profiler sampled one node. µs per payment:

| Part | Off | On |
|---|--:|--:|
| Prefetching from the store | 22 | 7 |
| Decoding | 23 | 8 |
| Locks | 7 | 1 |
| Prefetching, copying and filling heads | | 11 |
| All of the event loops | 216 | 198 |

So the cache gains 8% by itself. Both columns have the cycle search without properties and its cached plan, whose gain was not measured apart.
The cost is up to 272 MiB per node, 0.3 µs per payment for removals, and an empty cache for the shards that a node takes over.

# Filters on stored bytes

## Problem

A filter that every edge passes, with `to_ms`, made a risk check's reads 1.4 times as expensive. A profile showed four causes:

- Each call to a node parsed the `Filter` and built a tree of lambdas: a tenth of the reads of a check with edge and vertex filters.
- A filter, a projection, `vertex_labels` or a second list turned `EdgeRun` off, so every edge went through the merge of layers.
- Any `to_ms` searched the snapshot's index, whose lines were not prefetched, although most windows end after its newest edge.
- A vertex's properties were expanded to protobuf before the filter, and those in a delta were not prefetched.

## Options

| Option | Verdict |
|---|---|
| A cache of compiled filters on each loop | Not built: it needs eviction, and misses when each request has its own threshold |
| A flat program that the coordinator writes, and that a shard reads into reused nodes | Chosen. A comparison is a bit set of accepted outcomes, so negation is compiled away |
| Runs for every step: they test the filter and the neighbor, and end at the next list's timestamp | Chosen |
| Binding property names to a shard's symbols | Not built: the items of a call are in different shards, and finding the property is only 3% of the reads |
| Prefetching from one flat list of cache lines, instead of nested loops over ranges | Chosen, see below |
| Decoding the neighbor of a run's first edge straight into its id | Within the noise in two local pairs; removed |

## Result

`StoreBenchmark DIRECTORY KEYS MODE` on an idle 32-vCPU machine: `8cc86a8d` and `ea52e219` alternately, three runs of 50 s each, with all rows at once on separate cores.
The figures are µs of reads per check, as the mean of the rounds after the first. The middle column has the old `CacheLineLoader`. The four causes were not measured apart.

| Keys | Mode | Before | Without the flat prefetch | After |
|---|---|---|---|---|
| `HEXADECIMAL` | `CACHED` | 20.6, 19.6, 17.6 | | 21.8, 18.0, 19.2 |
| `HEXADECIMAL` | `PLAIN` | 36.7, 33.2, 31.2 | 35.2, 30.0, 32.6 | 30.7, 28.1, 30.5 |
| `HEXADECIMAL` | `FILTER_PASSING_ALL` | 51.6, 47.1, 45.6 | | 36.0, 31.0, 34.2 |
| `PRODUCTION` | `CACHED` | 25.5, 22.1, 22.3 | | 21.6, 18.5, 20.7 |
| `PRODUCTION` | `PLAIN` | 41.6, 37.3, 35.0 | | 35.0, 32.8, 36.4 |
| `PRODUCTION` | `FILTER_PASSING_HALF` | 135.7 (first round), 123.8, 130.7 | 89.9, 76.0, 93.9 | 78.9, 70.9, 75.4 |

Every run that finished printed the same hash of its output as the others with its keys. The last row finished only in local runs, where its hash was equal too.

A filter and `to_ms` on the steps over transfers now add 10 to 17% to a check's reads, instead of 41 to 46%. The last row also has 55 vertex lookups
per check. It runs on one thread and takes no locks, and the effect on a cluster was not measured.

## The cache of list heads stays

The guess was that a lean general path would come close enough to delete [the cache](list-head-cache.md). It takes 1.4 to 1.8 times as long: 9 to 16 µs
more per check, or 6 to 11% of the 147 µs of a payment in [the roofline](roofline.md). The benchmark runs one check per three applied payments, as a replica does that shares the reads with two others, and
11.6 of a check's 16.2 lists are hits. Its data is one loop's share of `box`, with 64 MiB of cache; a larger graph would have fewer hits.

The profile of the general path is flat. A fifth is waiting for memory, a fifth computing the prefetched addresses, a quarter opening the list and merging its layers, and a
quarter decoding. A head needs only the neighbors, while a stored record also carries its edge key and properties.

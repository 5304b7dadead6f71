# An executor that runs a cycle's traversals together

The coordinator and its collector were 24% of the standard profile. The guess was that objects per request cause most of that, and that
one executor over flat buffers would remove it.

## The prototype

Commit `69948f63` has it. It advances 32 two-hop traversals together, over shared arrays. It has no plan, budget, deadline, retry, limit
after a filter or report of shards, so it is a lower bound. Both sides get the same precomputed shard replies, with 4 and 40 UUID neighbors,
and 1 MiB of other memory is touched between hops. The calls to nodes are outside the measurement.

One process on a shared machine, with the node's JVM options, and the modes alternating. Each cell has the medians of three runs, in µs per request.

| Request | Prototype | Operators, cached plan | Operators, own window and filter values |
|---|---|---|---|
| Window and edge filter | 1.7, 1.6, 1.6 | 2.8, 2.6, 2.5 | 5.2, 5.0, 4.9 |
| Also `vertex_filter` and a returned property | 4.5, 4.5, 4.3 | 9.2, 8.5, 7.8 | 11.6, 11.4, 11.6 |

Most of the time is hashing and copying ids, which both sides do. A check of three plain requests and one filtered one would save at most
7 µs, of the 147 µs that even a standard payment costs. **It was not built**: slicing, budgets and six kinds of result would have to be
written again in that style. Cache misses on a saturated node may be higher than here.

## Plans

A plan that is not cached costs 2.4 to 3.8 µs, or about 10 µs per check. Protobuf decoding is the largest part of it. Templates with
holes for windows and operands could remove most of that, but would need a second parser and validator of requests. They were not built. In a
profile of the production variant at 2,000 payments/s, decoding, planning and starting requests were 2.7% of a node's samples.

## Vertex filters

| Change | Effect |
|---|---|
| Hash each candidate once, instead of four times | From 2.4 to 1.8 times the prototype's time, one run each |
| That, one lookup for the filter and the returned properties, no repeated lookups, and `3 * (limit + 1)` candidates instead of `4 * limit` | See below; not measured apart |

`bench payments --profile smoke --nodes 3 --cores 4 --shards 64 --consumers 10 --scale 0.002 --scenario steady --variant production --rate 10000
--warm-up 22s --duration 10s`, alternating on an idle 32-core machine. No answer was wrong. A third run of the old code timed out while the host withheld its CPUs.

| Nodes | Check p50, ms | Check p99, ms | Messages per payment | Server CPU per payment, µs |
|---|---|---|---|---|
| `97eb286d` | 10.7, 11.9 | 21.5, 29.1 | 52, 52 | 986, 1,046 |
| `f486050d` | 7.4, 7.7, 7.8 | 14.3, 15.9, 17.0 | 43, 42, 43 | 962, 1,001, 995 |

The CPU time did not change measurably; at a fixed rate it includes polling. In both builds, lookups were already prefetched, and more than 128 of them
still took one call per shard.

## One call per node and cycle

The commit "Prototype one read call per node and cycle" joins the calls of all traversals of a cycle, and their replies. The driver of
[vertex-filters.md](vertex-filters.md) started 16 checks at a time on 6 nodes, and measured µs per check:

| Build | Production | Standard |
|---|---|---|
| Plans cached by all bytes after the start vertex | 143, 164, 202 | |
| No plan cache (`e00c2c15`) | 146, 170, 206 | 126, 100, 66 |
| No plan cache, and one call per node and cycle | 156, 184, 207 | |
| **Plans cached with windows as parameters** | 140, 160, 189 | 113, 87, 58 |
| `4a59bace` | | 111, 93, 62 |

**Joined calls gained nothing, and were removed.** A cycle's calls to one node already share a frame, so joining them saves only a header and a
table entry each, and adds a copy. One read that waits at its barrier would also delay all others.

Deleting the plan cache was a wrong turn. A first profile in one process had priced it at 1 µs per request. On `box`, where a loop handles about one payment
per cycle and its code is cold, starting requests rose from 0.9% to 3.4% of a node. So the cache is back, and a step's window is now a parameter: the
encoded operator begins with its limit and window, which are replaced without decoding. Filter operands remain part of the key.

# Running reads on the traversal index

## Problem

A `production` check needs about 9 µs of graph work and cost 490 on the shards. Making all hops local gained only 1.2x, so the rest was the
representation: string keys, a lock and a hash lookup per vertex, and encoded records between operators. The index has dense ids and columns.
The question was how to run every kind of read on it with the answers of the shards.

## Options

| Option | Verdict |
|---|---|
| The index as another source of the existing operators' records | Least code, but it keeps the string tables, the records and the continuations. Not built |
| One set of operators on integer ids for both paths | The shards' path would intern every neighbor and never free it, which changes its memory limits, and the index would keep the continuations. Not built |
| **Synchronous plans on dense ids that share the definitions** | Chosen. The loops exist twice, and a test compares them |

Three rules keep the second set of loops small:

- **A run that cannot finish starts again on the shards.** So the index has no slicing, no memory accounting and no error messages. A read may do
  16 slices of work, a fraction of a millisecond, which also bounds the wasted work.
- **`edges_examined` counts as on the shards**, so a request's budget has the same outcome. Only read-ahead differs, and a request with both is uncovered.
- **A read leaves the index once.** I first passed the index's positions to the later hops. That was unnecessary: the shards' execution starts
  after the index's steps, so its barriers cover all saved writes that they saw.

A cycle search runs without whole edges, as it does on cached list heads, and goes to the shards only if it finds a cycle.

`IndexAgreementTest` found no difference in 100 random graphs with 1,260 reads each. With the coverage check of lists removed, the simulator failed within 9
seeds. With that of rows removed it **passed 80 seeds**, because its clients read rows only through filters. They now get named properties too, and 3 of 6 seeds fail.

## The cost of a check

`IndexStoreBenchmark` runs the real plans beside hand-written loops over the same cursors, which neither deduplicate nor encode a response. Old and new
ran at the same time on a machine with three times as many runnable threads as cores, so only the ratios count. All four traversals, 7.8 KB of responses:

| Part, µs in the profile | First version | Now | Change |
|---|--:|--:|---|
| Scanning lists | 13.9 | 5.5 | A filter that accepts a range of integers runs in the leaf, without branches |
| Testing a row's filter | 4.3 | 1.8 | The same range, and the property's index instead of its name |
| Writing properties | 8.4 | 5.1 | A bit set per label, and copies after a prepared name |
| Ids of edges' ends | 3.4 | 2.6 | The owner is encoded once |
| `shards` and coverage | 3.9 | 4.3 | Once per batch. A loss for the benchmark's batches of one check; not measured for larger ones |
| **Whole check** | **74-75** | **64-65** | The hand-written loops took 38 in both |

The rows do not add up, because they come from two runs, and loading the lists of a frontier early moved 3 µs out of the scan.

On an AMD EPYC host whose 32 virtual CPUs ran three benchmarks at once, a check took 48-60 µs in that benchmark, and the hand-written loops 30-37.
Without `paid` it was 37-62 and 22-37. So the plans cost 1.6 to 1.7 times the bare loops, and are far from the prototype's 12.4 µs, which had another
processor, fixed-width columns and no general encoding. The profile is flat. What remains: a returned vertex's row is looked up twice, UUIDs are
unpacked only for the compact encoding to pack them again, and the starts of a batch are not prefetched together.

In a cluster there (6 nodes, 3 indexes with `paid`, 2.4M edges, 40,000 checks/s without writes), a check cost 137 µs of server CPU, at a p99 of 30 ms. The profile attributed 105:

| Part | µs |
|---|--:|
| Running the plans | 36 |
| Joining the responses, of which the compact encoding is 9.5 | 13 |
| Sending, to clients and peers | 22 |
| Receiving, dispatch, planning and the quorum rounds | 34 |

## The older read mechanisms

A temporary patch turned one mechanism off at a time, in windows of 2 s within one run on that host. Each figure is the median of five ratios of
server CPU per payment, against the window with all mechanisms in the same 10 s. There was one run per column.

| Turned off | Standard, no index, 24,000/s | `relaxed`, no index, 9,000/s |
|---|--:|--:|
| The cache of list heads and rows | +8% | -5%, unused |
| `NodeScatter`, so one call per shard | +5% | +3%, unused |
| The prefetchers | +3% | -2% |
| Leader claims | -5% | +1%, unused |

The unused mechanisms show the noise. Two `production` runs, without and with an index, were overloaded and show nothing.
**Nothing was deleted.** A cluster without an index still gains from the cache and `NodeScatter`. Claims cost CPU, but exist to save a round trip
([leader-claims.md](leader-claims.md)), and latency was not split by window. The prefetch in `ShardReadHandler` showed no gain, and is the first to measure again.

Without an index, 5,000 `production` payments/s on 10 CPUs cost 1,244-1,272 µs each, against 1,148 and 1,209 for `8b6f7cfa` (1,319 in a run that lost 6% of its CPUs).
The p99 of checks was 0.9-6 s against 58-130 ms. The cause is not known: that build also had the new load shedding and pacing, and the CPUs were nearly saturated. The read path itself
adds only a few tests of fields per request.

## Other shapes

`bench shapes`, 6 nodes with 3 indexes on that busy machine, server CPU in µs per read, one run. The two uncovered shapes do the same work in both columns,
so up to a third of each gain is warm-up and noise. No answer differed.

| Shape | Shards | Index |
|---|--:|--:|
| `account_risk` (a get) | 63 | 61 |
| `top_recipients`; `common_recipients` | 99; 227 | 62; 75 |
| `three_hops`; `money_paths` | 325; 435 | 124; 151 |
| `device_peer_transfers`; `subgraph`; `nearest_risky` | 623; 754; 504 | 142; 195; 70 |
| `senders`; `card_merchants` (uncovered) | 185; 116 | 124; 91 |

A get gains nothing, so a node without an index forwards only reads of several vertices. The gain of forwarding itself was not measured.

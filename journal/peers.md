# Comparisons with other systems

## Release 0.4.0

[The report](reports/peers-0.4.0.md) has every run. The machine was busy, so a ratio divides by the peer's best search. PostgreSQL now gets a check as one statement.

| Comparison on six cores | Peer | raftgraph | Target | Result |
|---|--:|--:|---|---|
| Standard payments/s, PostgreSQL | 5,416-6,572 | 13,693-17,527 | 6x | 2.1-2.7x: missed |
| `production` payments/s, PostgreSQL | 3,819-5,421 | 7,302-8,000 with `index-paid` | 3x | 1.3-1.5x, and 1.9-2.1x against the preceding search: missed |
| Vertex writes/s, SOFAJRaft with one group | 128,598-142,407 | 150,000-259,200 with `d9e65879` | 2x | 1.1-1.8x: missed |
| Checks/s in Cypher, Neo4j | 598-642 | 2,245-3,206 | 5x | 3.5-5.0x: not shown |
| CPU of a check in Cypher, against the native request, on nine cores | 575-712 µs | 1,695-1,949 µs | 2x | 2.7-2.9x: missed |

Against PostgreSQL, write p99 ends raftgraph's searches. At 9,600 `production` payments/s it was 27 to 32 ms, while check p99.9 was 21 to 25 ms of an allowed 50. That was not profiled.
Six cores also leave no room for dedicated index nodes.

The profile of the Cypher check is flat. Statements and the start of their reads take half of the CPU, the rest of the loops a third, and the collector 6%. The largest single parts are
memory accounting with 7%, vertex lookups with 5% and compiling index plans with 3%. The target needs 27 to 32% less, so no small change reaches it, and none was made.

**Whether a cluster without an index got slower is not settled.** Against the adjacent run of 0.3.0, its CPU per payment was -1%, +8%, +1%, +13% and +13%, and its latency was better in two
of those runs and worse in three. The runs of 0.3.0 at one rate differ by 17% among themselves. With an index, the same nodes used 393 and 401 µs, against 388 to 455 for 0.3.0.

## The standard variant's layout on `box`

The standard variant's default was an index without `paid` on three of the six nodes with replicas. In short runs at 60,000 payments/s on a contended host, that layout
answered 25.5 and 26.1% of the checks in time, at 10.0 and 10.9% steal. The layout of `production`, with `paid` in the index on dedicated nodes, answered 95.4% at 11.7% steal,
and no request failed. That is one run, and none of them counts, but it agrees with [the choice for `production`](rated-load.md#short-runs). So it is now the default of both.

## Six server cores, with a tuned PostgreSQL

[The report](reports/peers-0.2.0.md) has the machine, the commands and the trials. The host was contended, so a ratio uses the peer's best
search. Each commit of raftgraph had one search.

| Comparison | Peer's searches | `8c9a51e7` | `59b5c2a9` | Target | Result |
|---|--:|--:|--:|---|---|
| Standard payments/s, PostgreSQL | 6,591; 7,037; 7,514 | 10,000 | 18,045 | 10x | 2.4x: missed |
| Production payments/s, PostgreSQL | 5,009; 2,135; 5,712; 3,380 | 2,023 | 3,900 | 10x | 0.7x: missed |
| Vertex writes/s, SOFAJRaft with one group | 137,783; 106,939; 75,000 | 174,631 | 193,262 | 2x | 1.4x: missed |
| Delivery p99 in ms at 5,000 writes/s, etcd | 34.6; 34.0 | 6.5 | | half | met |

In a separate run of `8c9a51e7` at 3,000 production payments/s, a payment cost 1,261 µs of server CPU, and write p99 was 32 ms.
Wrong guess: the 300 consumers, which PostgreSQL does not have. With 5 consumers of the same changes, the figures were 1,225 µs and 28 ms.

### Tuning PostgreSQL

One standard search each, starting at 1,000 or 3,000 payments/s:

| Write, read connections per core | Other settings | Result | Limit that failed |
|---|---|--:|---|
| 8, 1 | LZ4 WAL compression | 6,726 | Checks; writes at 8,000 |
| 16, 2 | LZ4 | 2,738 | Writes |
| 8, 1 | LZ4, huge pages | 5,413 | Writes |
| 16, 2 | LZ4, huge pages | 3,900 | Writes |
| 16, 1 | LZ4, huge pages, `open_datasync` | 3,000 | Writes |
| 16, 1 | No compression, huge pages | 6,591 | Checks; writes still passed at 8,568 |
| 16, 4 | The same, twice the recycled WAL segments, repeats after steal time | 6,591 | Writes |
| 16, 2 (chosen) | The same | 6,591 | Writes |

Steal time came in bursts of up to 40%, so these rows cannot rank the settings. Searches therefore now repeat a failed trial
with more than 5% of it, on both sides. At 6,591/s, write p99 was 729, 287, 83 and 94 ms with 4, 8, 16 and 32 connections
per core, and 165, 514 and 2,277 ms with 16 and a `commit_delay` of 100, 500 and 2,000 µs, so the delay stays 0.
The production search that ended at 2,135 had write stalls with little steal time; their cause is unknown.

## Earlier runs on 24 server cores

Measured on otherwise idle 32-vCPU AMD EPYC VMs: 24 server cores, 8 for the generator, scale 0.05, a new seed for each
run. The two sides of a comparison ran alternately on one VM, three times each. Figures are medians with ranges, and
latencies are in ms. `docs/internals/benchmarks.md` has the method.

| Comparison | Commit | Peer | raftgraph | Target | Result |
|---|---|--:|--:|---|---|
| Steady payments/s, PostgreSQL 18.6 | `1ed8b31` | 14,000 (all three) | 58,423 (58,423-70,108) | 5x | 4.2x: missed |
| The same, with cached list heads | `5878020` | 14,000 (436-14,000) | 100,780 (83,983-100,780) | 5x | 7.2x: met |
| Vertex writes/s, SOFAJRaft 1.4.1 | `052ce8e` | 657,267 (547,722-657,267) | 1,095,445 (1,095,445-1,200,000) | 2x | 1.7x: missed |
| The same, with packed log entries | `0272a4d` | 600,000 (380,361-600,000) | 1,440,000 (1,440,000-1,577,440) | 2x | 2.4x: met |
| Delivery p99 at 10,000 writes/s, etcd 3.4.23 | `2fef6ad` | 11.3 (9.0-18.4) | 4.7 (4.6-6.1) | half | 0.42: met |
| Delivery p99 at 1,000 writes/s, etcd | `2fef6ad` | 2.8 (2.6-3.5) | 2.2 (1.9-3.0) | half | 0.79: missed |
| Write outage, nine kills, etcd | `2fef6ad` | 766 (498-1,024) | 66 (7-79) | half | 0.09: met |

A search has a resolution of 10%, which is why runs give identical rates. A rate counts if one of two short trials
passes, so both sides would sustain less over minutes.

## PostgreSQL

```
comparisons/postgresql --side peer --rate 14000 --step 1.2 --duration 10s
comparisons/postgresql --side raftgraph --rate 16000 --step 1.2 --duration 10s
```

Trials as thousands of payments/s (write p99/check p99.9), after a warm-up of 30 s:

| System | Seed | Trials | Highest |
|---|--:|---|--:|
| PostgreSQL | 521576487 | 14 (17/11); 16.8 (100/9, 118/11); 15.3 (38/12, 307/8) | 14,000 |
| | 946606818 | 14 (18/21); 16.8 (66/13, 51/18); 15.3 (39/10, 93/57) | 14,000 |
| | 402545469 | 14 (22/44); 16.8 (77/16, 54/24); 15.3 (84/22, 50/7) | 14,000 |
| raftgraph, 6 nodes | 1741471759 | 64 (33/51, 30/43); 53.3 (18/20); 58.4 (21/29) | 58,423 |
| | 2042148700 | 64 (24/65, 21/217); 53.3 (15/25); 58.4 (16/19) | 58,423 |
| | 583067746 | 64 (17/42); 76.8 (251/602, 24/247); 70.1 (19/60, 18/28) | 70,108 |

The host was contended during the first run of each side: the vCPUs waited 20 s and 70 s, against 2-5 s in the others.

PostgreSQL fails on writes while its reads are still fast. Only one configuration was tried, with 192 write
connections, so further tuning of its commit path may raise its figure.

Commit `1b9de79`, before the second period of speed work, reached 46,265 in two runs on another VM, with its own
generator (`--side raftgraph --rate 7500 --warm-up 30s --duration 10s`). A third search exceeded its timeout of 200 s and
gave no figure. So `1ed8b31` gains 1.26x (1.26-1.52x) in steady load.

### With cached list heads

Three systems alternated on a third VM. `a5360a3` had `--rate 15000`, and `5878020` had `--rate 23000`.

| System | Seed | Trials | Highest |
|---|--:|---|--:|
| PostgreSQL | 1340638274 | Every rate from 14 down to 0.48 missed the write limit | 436 |
| | 640333991 | 14 (14/22); 16.8 (89/9, 90/8); 15.3 (34/6, 53/6) | 14,000 |
| | 782416465 | 14 (14/8); 16.8 (101/11, 107/9); 15.3 (52/11, 61/14) | 14,000 |
| `a5360a3` | 1530521847 | 60 (19/28); 72 (18/27); 86.4 (21/203, 22/356); 78.9 (19/55, 20/64) | 72,000 |
| | 1650762241 | 60 (16/19); 72 (21/70, 20/63); 65.7 (20/49) | 65,726 |
| | 1660973446 | 60 (15/20); 72 (20/41); 86.4 (28/1,012, 26/565); 78.9 (21/261, 25/315) | 72,000 |
| `5878020` | 1810492384 | 92 (23/44); 110.4 (47/154, 27/88); 100.8 (20/39) | 100,780 |
| | 881660262 | 92 (67/25, 35/26); 76.7 (88/25, 18/22); 84 (17/22) | 83,983 |
| | 1869358018 | 92 (20/36); 110.4 (28/647, 28/249); 100.8 (20/64, 19/30) | 100,780 |

The gain over `a5360a3` is 1.40x. It includes the generator's committed heap, because each commit used its own generator. The vCPUs waited
215, 26 and 22 s during the runs of the first two systems together, and 2 to 4 s during those of the third, which may favor the third.

## SOFAJRaft

```
comparisons/jraft --side peer --groups 3 --rate 500000 --step 1.2 --warm-up 20s --duration 5s
comparisons/jraft --side raftgraph --rate 1000000 --step 1.2 --warm-up 20s --duration 5s
```

Trials as thousands of writes/s (p99):

| System | Seed | Trials | Highest |
|---|--:|---|--:|
| SOFAJRaft, 3 groups | 1572227224 | 500 (11.5); 600 (91.1, 35.6); 548 (34.6, 17.3) | 547,722 |
| | 124055670 | 500 (8.1); 600 (10.6); 720 (49.7, 38.9); 657 (13.2) | 657,267 |
| | 1786822084 | 500 (17.7); 600 (24.8); 720 (36.6, 45.8); 657 (21.0) | 657,267 |
| raftgraph, 64 shards | 1689233379 | 1,000 (18.6); 1,200 (29.6, 33.8); 1,095 (18.7) | 1,095,445 |
| | 338206912 | 1,000 (10.4); 1,200 (18.6); 1,440 (67.1, 78.8); 1,315 (709, 205) | 1,200,000 |
| | 220017912 | 1,000 (10.6); 1,200 (133, 39.2); 1,095 (15.8) | 1,095,445 |

Three groups are the best count tried. Four gave 547,722 (500,000-547,722) in three runs on another VM. Earlier single
runs gave 237,841 with 1 group, 400,000 with 2, 366,801 with 6 and 282,842 with 12.

Wrong guess: SOFAJRaft was expected near 200,000. With one log entry per client batch and one leader per node it does
three times that.

The disk limited raftgraph's figure. With [packed entries](packed-entries.md), the same commands gave this for `0272a4d`:

| System | Seed | Trials | Highest |
|---|--:|---|--:|
| SOFAJRaft, 3 groups | 255120648 | 500 (28.8, 25.9); 417 (91.6, 34.8); 347 (18.6); 380 (22.0) | 380,361 |
| | 263612953 | 500 (9.6); 600 (19.2); 720 (64.5, 66.6); 657 (33.0, 82.4) | 600,000 |
| | 1894963280 | 500 (11.0); 600 (22.8); 720 (41.5, 154); 657 (30.1, 62.0) | 600,000 |
| raftgraph, 64 shards | 680728495 | 1,200 (10.5); 1,440 (21.9); 1,728 (41.0, 57.6); 1,577 (21.0) | 1,577,440 |
| | 549168025 | 1,200 (32.1, 11.7); 1,440 (54.8, 20.9); 1,728 (56.1, 33.8); 1,577 (45.6, 52.2) | 1,440,000 |
| | 95871317 | 1,200 (10.1); 1,440 (36.9, 17.3); 1,728 (31.2, 49.2); 1,577 (47.9, 31.6) | 1,440,000 |

The host was contended during the first run of each side. Against SOFAJRaft's earlier 657,267 the ratio is 2.2. Two of the three
runs passed 1,440,000 only in their second trial.

## etcd

```
comparisons/etcd --side peer --warm-up 5s --rates 1000,10000 --failovers 3
comparisons/etcd --side raftgraph --warm-up 25s --rates 1000,10000 --failovers 3
```

etcd's election timeout is 500 ms, half its default. Its warm-up is shorter because it has no JIT compiler.

| System | Seed | Delivery p50, p99, max at 1,000 writes/s | At 10,000 | Outages |
|---|--:|--:|--:|--:|
| etcd | 642832991 | 1.4, 3.5, 18.4 | 3.4, 18.4, 50.7 | 782, 498, 770 |
| | 472549041 | 1.3, 2.8, 9.2 | 3.0, 9.0, 37.9 | 827, 557, 553 |
| | 2100911000 | 1.3, 2.6, 10.3 | 3.3, 11.3, 32.8 | 1,024, 553, 766 |
| raftgraph | 374813953 | 1.1, 1.9, 7.5 | 2.0, 6.1, 18.6 | 7, 55, 79 |
| | 1102163995 | 1.3, 3.0, 7.4 | 2.0, 4.7, 17.9 | 8, 68, 67 |
| | 222484535 | 1.1, 2.2, 6.1 | 2.0, 4.6, 12.4 | 66, 13, 78 |

At 10,000 writes/s the medians meet the target, but no raftgraph run is below half of etcd's best run.

SIGKILL goes to the node's JVM only, so `async-teardown` lets its sockets close at once. A kill that includes that helper
process takes at least 100 ms to detect (`docs/internals/consensus.md`), and was not measured here.

## Before the speed work

Single runs at commit `f4b9608`, with a warm-up of 15 s:

| Comparison | Peer | raftgraph |
|---|--:|--:|
| Steady payments/s, PostgreSQL, trials of 6 s | 14,671 | 24,674 |
| Vertex writes/s, SOFAJRaft with 3 groups | 616,883 | 872,405 |
| Delivery p99 at 10,000 writes/s, etcd | 9.3 | 13.1 |
| Delivery p99 at 1,000 writes/s, etcd | 2.6 | 8.4 |
| Write outage, median of five, etcd | 610 | 108 |

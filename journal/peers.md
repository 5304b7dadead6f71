# First full-size runs against the peers

Commit `f4b9608`, before the speed work, on an otherwise idle 32-vCPU AMD EPYC VM: 24 server cores, 8 for the
generator, scale 0.05. **Each script ran once.** `docs/internals/benchmarks.md` has the method. Latencies are in ms.

| Comparison | Peer | raftgraph | Target | Result |
|---|--:|--:|---|---|
| Steady payments/s, PostgreSQL 18 | 14,671 | 24,674 | 5x | 1.7x: missed |
| Vertex writes/s, SOFAJRaft 1.4.1 | 616,883 | 872,405 | 2x | 1.4x: missed |
| Delivery p99 at 10,000 writes/s, etcd 3.4.23 | 9.3 | 13.1 | half | 1.4 times as long: missed |
| Median write outage, etcd | 610 | 108 | half | 0.18: met |

## PostgreSQL

Trials of 6 s as rate (write p99, check p99.9), seed 1203094825. The script took 309 s.

- PostgreSQL: 8,000 (4.4, 3.7); 16,000 (91.6, 12.5) and (48.4, 13.4); 11,313 (21.4, 25.6); 13,453 (8.3, 6.8); 14,671
  (13.1, 6.1).
- raftgraph: 32,000 (32.4, 59.9) and (28.0, 69.1); 16,000 (15.6, 29.1); 22,627 (21.5, 47.4); 26,908 (34.3, 95.7) and
  (77.3, 116.7); 24,674 (23.4, 55.0) and (23.4, 49.4).

PostgreSQL fails on writes while its reads are still fast. Only one configuration was tried, with 192 write
connections, so further tuning of its commit path may raise its figure.

## SOFAJRaft

Trials of 5 s as thousands of writes/s (p99), seed 930927388. The script took 272 s.

| System | Trials | Highest |
|---|---|--:|
| 1 group, a separate run | not kept | 237,841 |
| 2 groups, a separate run | not kept | 400,000 |
| 3 groups | 200 (5.9); 400 (7.2); 800 (96.8, 48.4); 566 (19.8); 673 (36.9, 34.6); 617 (16.5) | 616,883 |
| 6 groups | 200 (10.8); 400 (30.5, 29.3); 283 (15.7); 336 (12.5); 367 (28.5, 14.0) | 366,801 |
| 12 groups | 200 (10.8); 400 (55.8, 56.3); 283 (21.1); 336 (63.2, 40.2); 308 (31.2, 55.3) | 282,842 |
| raftgraph, 64 shards | 200 (6.7); 400 (15.2); 800 (272, 19.7); 1,600 (414, 553); 1,131 (457, 475); 951 (28.9, 26.4); 872 (20.5) | 872,405 |

Wrong guess: SOFAJRaft was expected near 200,000. With one log entry per client batch and one leader per node it does
three times that.

## etcd

Election timeout 500 ms, half its default; seed 1203919052. The script took 202 s.

| Writes/s | etcd delivery p50, p99, max | raftgraph |
|--:|--:|--:|
| 1,000 | 1.2, 2.6, 9.3 | 1.2, 8.4, 13.2 |
| 5,000 | 2.8, 8.5, 18.0 | 3.0, 12.3, 20.6 |
| 10,000 | 3.1, 9.3, 19.3 | 6.1, 13.1, 25.1 |

Write outages after a leader's SIGKILL: etcd 565, 610, 672, 930, 496; raftgraph 98, 59, 108, 112, 109.

These comparisons were not repeated after the speed work.

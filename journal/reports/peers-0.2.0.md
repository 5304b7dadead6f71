# Comparisons on six server cores

One virtual machine with 8 AMD EPYC vCPUs and 32 GiB, on a contended host. Each system has three nodes on the same six cores, and the
generator has two. PostgreSQL 18.6 and etcd 3.4.16 are conda-forge's builds; SOFAJRaft is 1.4.1. [The journal](../peers.md) discusses the results.

```sh
C="--cores 6 --threads 2 --scale 0.01"
P="$C --duration 10s --step 1.3"
comparisons/postgresql $P --side peer --no-tuning --rate 3000                       # with vm.nr_hugepages=4600
comparisons/postgresql $P --side peer --no-tuning --rate 2000 --variant production  # the same
comparisons/postgresql $P --side raftgraph --warm-up 60s --rate 2500
comparisons/postgresql $P --side raftgraph --warm-up 60s --rate 750 --variant production
comparisons/jraft $C --step 1.5 --duration 5s --side peer --groups 1
comparisons/jraft $C --step 1.5 --duration 5s --side raftgraph --rate 100000
comparisons/etcd $C --warm-up 20s --rates 1000,5000 --failovers 3
```

## Steady payments per second

A trial is `rate (write p99/check p99.9 in ms, steal time)`. Repeats of a rate are separated by semicolons.

| Start | System | Variant | Seed | Result | Trials |
|---|---|---|--:|--:|---|
| 19:27 | PostgreSQL | production | 1343539059 | 5,009 | 2000 (32.0/23.8, 28%; 24.4/22.5, 20%) 2600 (24.7/32.1, 18%) 3380 (30.0/39.2, 13%; 24.7/26.8, 15%) 4394 (13.1/19.6, 1%) 5712 (130.0/134.1, 1%; 89.6/86.5, 1%) 5009 (21.6/27.6, 1%) 5348 (42.8/68.6, 1%; 22.3/73.2, 1%) |
| 19:35 | PostgreSQL | standard | 2082787956 | 6,591 | 3000 (7.6/9.3, 5%) 3900 (21.4/22.3, 6%) 5070 (23.0/49.4, 2%) 6591 (68.1/37.1, 2%; 22.4/28.9, 1%) 8568 (89.6/55.6, 1%; 54.3/106.5, 1%) 7514 (116.7/56.8, 1%; 73.2/70.1, 1%) 7037 (67.6/71.7, 1%; 62.7/44.3, 1%) |
| 19:46 | `8c9a51e7` | standard | 948445913 | 10,000 | 10000 (25.0/26.1, 4%) 13000 (28.9/31.2, 2%; 31.4/35.8, 3%) 11401 (ten failures, write p99 30.3-70.1, 6-19%) 10677 (54.3/56.6, 17%; 39.4/35.8, 11%) |
| 19:49 | PostgreSQL | standard | 930236514 | 7,037 | 3000 (7.2/12.2, 3%) 3900 (10.8/16.4, 4%) 5070 (16.6/17.4, 3%) 6591 (7.5/13.6, 0%) 8568 (25.7/41.7, 0%; 87.6/55.3, 6%; 35.8/45.8, 3%) 7514 (40.4/32.3, 2%; 41.0/50.9, 3%) 7037 (25.0/30.7, 2%) |
| 19:52 | `8c9a51e7` | production | 628100968 | 2,023 | 3000 (49.7/54.5, 3%; 35.8/44.0, 2%) 2307 (29.1/29.6, 2%; 28.8/30.7, 2%) 1774 (28.7/34.0, 7%; 32.3/35.6, 7%; 36.1/33.8, 10%; 51.2/47.4, 14%; 24.7/29.1, 4%) 2023 (22.3/27.6, 1%) 2160 (44.5/98.8, 2%; 38.4/38.7, 4%) |
| 19:55 | PostgreSQL | production | 1668553993 | 2,135 | 2000 (6.0/11.1, 2%) 2600 (149.5/12.0, 1%; 46.8/7.3, 1%) 2280 (41.7/10.4, 3%; 37.9/30.8, 5%) 2135 (113.7/9.1, 9%; 8.4/7.9, 4%) |
| 20:08 | PostgreSQL | production | 1553340482 | 5,712 | 2000 (14.1/13.2, 8%) 2600 (120.8/101.4, 4%; 4.6/8.0, 0%) 3380 (5.8/9.0, 0%) 4394 (8.3/12.0, 0%) 5712 (48.4/38.7, 0%; 14.3/24.3, 1%) 7425 (56.3/41.5, 0%; 88.1/55.8, 0%) 6512 (35.8/58.6, 0%; 64.3/29.7, 1%) 6098 (22.0/58.1, 0%; 18.7/59.6, 0%) |
| 20:15 | `59b5c2a9` | standard | 1359963202 | 18,045 | 10000 (22.8/25.9, 7%) 13000 (26.9/33.3, 8%; 19.5/22.5, 3%) 16900 (19.8/26.8, 1%) 21970 (36.6/47.6, 2%; 41.2/55.3, 6%; 126.0/214.0, 10%; 540.7/6717.4, 31%; 31.0/41.5, 14%; 29.6/46.8, 2%) 19268 (26.9/31.0, 3%; 26.1/35.1, 2%) 18045 (24.8/33.5, 2%) |
| 20:19 | PostgreSQL | standard | 298932066 | 7,514 | 3000 (24.4/24.8, 13%) 3900 (12.5/12.1, 10%) 5070 (23.4/20.4, 13%) 6591 (43.5/51.5, 18%; 19.1/34.3, 5%) 8568 (34.8/26.1, 1%; 30.0/38.7, 1%) 7514 (17.3/20.9, 1%) 8023 (62.2/30.6, 7%; 64.8/23.4, 8%; 67.1/41.7, 9%; 43.5/36.9, 3%; 29.6/26.4, 2%) |
| 20:22 | `59b5c2a9` | production | 458993583 | 3,900 | 3000 (97.8/112.1, 16%; 22.4/27.9, 6%) 3900 (31.4/37.9, 2%; 24.7/35.1, 3%) 5070 (48.6/67.1, 1%; 90.6/140.3, 3%) 4446 (five failures, write p99 42.8-65.0, 4-12%) 4164 (five failures, 37.9-78.8, 4-13%) |
| 20:25 | PostgreSQL | production | 1209388599 | 3,380 | 2000 (7.6/10.8, 5%) 2600 (18.2/22.9, 10%) 3380 (four failures, 10-31%; 19.6/19.6, 9%) 4394 (six failures, write p99 36.4-109.1, 8-21%) 3853 (36.4/39.4, 16%; 33.5/52.2, 19%) 3608 (46.3/61.4, 26%; 33.8/36.1, 25%) |

## Vertex writes per second

A trial is `rate (p99 in ms, steal time)`. Only the highest passing trial and the best trial of the next rate are shown.

| Start | System | Seed | Result | Trials |
|---|---|--:|--:|---|
| 19:30 | SOFAJRaft, 1 group | 1654996169 | 137,783 | 137783 (10.8, 1%) 144946 (60.2, 3%) |
| | 3 groups | | 64,420 | 64420 (19.8, 5%) 67770 (31.5, 2%) |
| | 6 groups | | 25,870 | 25870 (17.9, 3%) 27216 (26.4, 6%) |
| 19:58 | `8c9a51e7` | 1686162938 | 174,631 | 174631 (16.8, 2%) 183711 (25.9, 3%) |
| 19:59 | SOFAJRaft, 1 group | 1760730739 | 106,939 | 106939 (24.8, 6%) 112500 (27.8, 2%) |
| 20:11 | SOFAJRaft, 2 groups | 20668537 | 124,501 | 124501 (9.2, 1%) 130973 (38.1, 1%) |
| 20:28 | `59b5c2a9` | 2089347962 | 193,262 | 193262 (23.0, 16%) 203310 (27.3, 11%) |
| 20:30 | SOFAJRaft, 1 group | 1390363123 | 75,000 | 75000 (21.1, 17%) 78898 (32.5, 31%) |

## Delivery and failover

| Start | System | Seed | Delivery p50, p99, max in ms at 1,000 writes/s | At 5,000 | Write outages, ms |
|---|---|--:|--:|--:|--:|
| 19:40 | etcd | 503894654 | 5.5, 25.1, 52.7 | 3.6, 34.6, 68.1 | 618, 770, 676 |
| | `3dc5bdc2` | | 1.0, 4.4, 15.4 | 2.4, 9.9, 21.6 | 14, 102, 63 |
| 20:05 | etcd | 865524952 | 1.2, 6.4, 28.5 | 2.9, 34.0, 57.3 | 598, 778, 791 |
| | `8c9a51e7` | | 0.9, 4.0, 9.6 | 1.9, 6.5, 14.7 | 15, 64, 66 |

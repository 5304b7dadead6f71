# Comparisons for release 0.4.0

All runs are from shared virtual machines with 32 AMD EPYC vCPUs, and **all are noisy**. Except in the first section, a run had priority on 12 vCPUs while other jobs
used the machine and its disk, at a load average of 30 to 120. [The journal](../peers.md) discusses the results. No run had a violation.

A star marks a build that gave its JVM's VM thread the idle scheduling policy when root started it at a negative nice value, as in these runs. That lengthens safepoints.
`a69158e3` fixed it, and `production` nodes lack the privilege. Rows of `d9e65879` used the generator of `52da3a6d` in the comparisons, through `--server-home`.

## The standard variant on `box`

`bench payments --profile box --rate 60000 --scale 0.005 --warm-up 18s --duration 45s`, in this order on an otherwise idle guest. **Every run lost over 3% to steal, so none counts**, and none passed.
`vcpu_wait_s` is how long the guest's CPUs waited for the host's; consecutive rows of `52da3a6d` share one figure.

| Build and layout | Seed | Steal | `vcpu_wait_s` | Timely checks | Failed requests | Check p50; p99, ms | Write p50; p99, ms | Server; generator CPU, µs |
|---|--:|--:|--:|--:|--:|---|---|---|
| `8b6f7cfa` | 664422032 | 18.7% | 701 | 2.7% | 4,998,658 | 10,027; 12,190 | 371; 3,277 | 286; 107 |
| `52da3a6d`, `index` | 821477765 | 10.9% | 864 | 26.1% | 4,322 | 549; 10,879 | 45; 10,027 | 303; 118 |
| `52da3a6d`, `none` | 1295381710 | 7.4% | | 21.8% | 13,652 | 520; 10,617 | 60; 10,158 | 327; 114 |
| `52da3a6d`, `index-paid` on dedicated nodes | 1437687484 | 11.7% | | 95.4% | 0 | 19; 75 | 21; 70 | 263; 69 |
| `8b6f7cfa` | 167101247 | 3.9% | 121 | 56.9% | 261,717 | 41; 10,027 | 30; 105 | 329; 82 |
| `52da3a6d`, `index` | 1723026796 | 10.0% | 1,087 | 25.5% | 7,831 | 387; 10,420 | 45; 10,027 | 303; 119 |
| `52da3a6d`, `none` | 277054000 | 23.6% | | 0.1% | 41,274 | 10,158; 13,042 | 2,523; 12,714 | 299; 123 |
| `8b6f7cfa` | 126688029 | 19.9% | 768 | 0.6% | 5,058,881 | 10,027; 11,469 | 216; 2,245 | 289; 110 |
| `52da3a6d`, `index` | 1898989884 | 27.5% | 666 | 0.3% | 45,625 | 10,027; 11,993 | 782; 11,600 | 266; 122 |

Failed requests are those of one error code only, because the summary dropped the others: refusals for `8b6f7cfa`, and writes with an unknown outcome for `52da3a6d`.
In the overloaded runs of `52da3a6d` the generator was saturated too, with a `send_delay` p99 of 0.5 to 3.5 s. `relaxed` and higher rates were not run.

## Without an index, against 0.3.0

`bench payments --nodes 3 --cores 3 --scale 0.002 --scenario steady --warm-up 18s --duration 10s`, in this order. No request failed.

| Build and schema | Rate | Seed | Steal | Timely checks | Check p50; p99, ms | Write p50; p99, ms | Server CPU, µs |
|---|--:|--:|--:|--:|---|---|--:|
| `8b6f7cfa`* | 22,000 | 1443386172 | 0.6% | 35.227% | 116.7; 1294.3 | 95.2; 704.5 | 387 |
| `52da3a6d`*, `none` | 22,000 | 999191074 | 0.0% | 68.619% | 25.9; 224.3 | 23.7; 195.6 | 382 |
| `52da3a6d`*, `none` | 18,000 | 192303943 | 0.1% | 96.626% | 18; 77.8 | 17.2; 74.8 | 490 |
| `8b6f7cfa`* | 18,000 | 1778347393 | 0.2% | 99.998% | 9; 23 | 12.5; 25.6 | 455 |
| `52da3a6d`*, `index-paid` | 18,000 | 640364716 | 0.0% | 100% | 6.1; 12.9 | 7.1; 18.4 | 393 |
| `8b6f7cfa`* | 18,000 | 962928399 | 0.1% | 94.834% | 13.8; 69.6 | 16.3; 67.6 | 420 |
| `52da3a6d`*, `none` | 18,000 | 638324984 | 0.1% | 66.192% | 26.6; 154.6 | 25.6; 147.5 | 423 |
| `52da3a6d`*, `index` | 18,000 | 200076839 | 0.0% | 97.519% | 9.9; 62 | 10.9; 62.2 | 401 |
| `d9e65879`, `none` | 18,000 | 81849442 | 0.1% | 99.993% | 8; 23.9 | 9.6; 22 | 440 |
| `8b6f7cfa` | 18,000 | 1938419559 | 0.1% | 99.464% | 9.9; 45.6 | 11.8; 44.3 | 388 |
| `d9e65879`, `none` | 18,000 | 707374003 | 0.2% | 91.795% | 14.8; 1663 | 14.5; 200.7 | 439 |

## PostgreSQL

PostgreSQL 18.6 from conda-forge gets one prepared statement per check. It had no reserved huge pages. Each system has three nodes on the same six cores.

```sh
P="--cores 6 --threads 2 --scale 0.002 --duration 4s --step 1.2 --steal-retries 1"   # and --variant production
comparisons/postgresql $P --side peer --no-tuning --warm-up 5s --rate 6000
comparisons/postgresql $P --side raftgraph --warm-up 40s --schema index_paid --rate 3750
```

A trial is `rate (write p99/check p99.9 in ms)`, and semicolons separate repeats. The searches before 12:00 had `--warm-up 20s --duration 5s --step 1.5`. First rates differ.

### Standard

| Start | System | Seed | Load average | Highest steal | Result | Trials |
|---|---|--:|--:|--:|--:|---|
| 11:36 | PostgreSQL | 684339857 | 74 | 3% | 6,000 | 4000 (10.6/9) 6000 (21.1/19) 9000 (163.8/181; 238.6/134) 7348 (94.2/29; 64.5/53) 6639 (45.6/31; 21.8/83) 6311 (35.8/29; 42.5/80) |
| 11:39 | `52da3a6d`*, `index` | 1539294770 | 71 | 0% | 14,258 | 10000 (28.0/40; 20.0/22) 15000 (26.5/38; 27.1/30) 12247 (32.3/48; 22.8/25) 13553 (21.0/26) 14258 (17.3/23) |
| 12:17 | PostgreSQL | 171689459 | 70 | 0% | 5,416 | 6500 (29.3/25; 45.3/65) 5416 (19.6/19) 5933 (26.8/26; 47.9/34) |
| 12:18 | `52da3a6d`*, `index-paid` | 1272032824 | 61 | 2% | 17,527 | 16000 (27.6/35; 22.3/23) 19200 (33.8/39; 37.9/44) 17527 (47.1/49; 23.7/25) |
| 12:34 | PostgreSQL | 890124249 | 61 | 0% | 6,000 | 6000 (19.6/19) 7200 (69.6/19; 49.9/14) 6572 (43.3/28; 39.4/36) |
| 12:34 | `52da3a6d`*, `none` | 1633261353 | 54 | 0% | 13,693 | 15000 (29.8/43; 68.1/35) 12500 (14.8/18) 13693 (19.2/26) |
| 12:47 | PostgreSQL | 975817941 | 73 | 0% | 6,572 | 6000 (16.6/16) 7200 (56.6/46; 40.2/28) 6572 (20.9/22) |
| 12:48 | `d9e65879`, `index-paid` | 843625226 | 74 | 0% | 13,693 | 15000 (27.9/36; 35.6/48) 12500 (25.5/21; 18.7/26) 13693 (18.6/20) |
| 12:55 | PostgreSQL, with tuning | 604088839 | 122 | 22% | 6,000 | 6000 (21.8/18) 7200 (40.2/24; 39.4/32) 6572 (42.2/54; 49.9/91; 44.5/75) 4200 (19.2/12) 5040 (19.6/18) 6048 (33.8/23; 36.6/90) 5521 (56.1/141; 88.6/45; 65.5/82) |

The tuning chose 32 connections per core and a `commit_delay` of 2,000 µs. Its search, from 4200 on, ended at 5,040 while steal rose.

### `production`

| Start | System | Seed | Load average | Highest steal | Result | Trials |
|---|---|--:|--:|--:|--:|---|
| 11:44 | PostgreSQL | 319566431 | 94 | 0% | 5,421 | 4000 (11.8/12) 6000 (22.1/81; 25.1/95) 4898 (14.8/22) 5421 (24.6/43) 5703 (21.5/69; 18.9/89) |
| 11:48 | `52da3a6d`, `index` | 1488564530 | 112 | 1% | 6,335 | 10000 (45.3/44; 40.4/36) 6666 (87.6/100; 39.7/40) 4444 (27.5/20; 22.9/19) 5442 (37.1/46; 24.4/29) 6022 (29.7/30; 22.4/19) 6335 (34.8/29; 20.0/17) |
| 12:03 | PostgreSQL | 350412912 | 79 | 0% | 3,819 | 5500 (27.3/132; 34.3/162) 4583 (27.1/87; 27.1/71) 3819 (17.7/25) 4183 (23.8/67; 22.8/68) |
| 12:04 | `52da3a6d`, `index-paid` | 262841932 | 85 | 2% | 7,302 | 8000 (71.2/73; 27.4/24) 6666 (34.0/45; 22.8/22) 7302 (21.9/18) |
| 12:27 | PostgreSQL | 714678308 | 45 | 0% | 3,833 | 4600 (36.1/76; 25.5/173) 3833 (20.7/41) 4199 (36.4/67; 20.0/87) |
| 12:28 | `52da3a6d`, `index-paid` | 815995866 | 37 | 0% | 8,000 | 8000 (22.0/18) 9600 (26.9/21; 32.3/25) 8763 (30.8/19; 45.8/46) |
| 12:43 | PostgreSQL | 1309643717 | 55 | 1% | 4,199 | 4600 (57.3/68; 48.1/81) 3833 (19.2/39) 4199 (23.0/59; 19.5/28) |
| 12:44 | `52da3a6d`, `index-paid` | 1680047761 | 68 | 0% | 8,000 | 8000 (26.8/23; 23.7/21) 9600 (27.8/22; 26.9/21) 8763 (27.6/21; 30.5/26) |
| 12:57 | PostgreSQL, 1 read and 8 write connections per core | 232742050 | 118 | 7% | 3,833 | 4600 (14.3/252; 11.0/89; 12.7/90) 3833 (13.1/43) 4199 (14.0/57; 15.2/62) |

## SOFAJRaft

`comparisons/jraft --cores 6 --threads 2 --scale 0.01 --duration 4s --step 1.2 --warm-up 25s --steal-retries 1`, with `--side`, `--groups` and `--rate`. A trial is `rate (p99 in ms)`.

| Start | System | Seed | Load average | Highest steal | Result | Trials |
|---|---|--:|--:|--:|--:|---|
| 11:54 | SOFAJRaft, 1 group | 639684717 | 91 | 0% | 128,598 | 70000 (18.7) 105000 (11.6) 157500 (26.0; 45.1) 128598 (42.5; 16.5) 142317 (31.5; 34.3) 135283 (27.1; 34.0) |
| 11:58 | SOFAJRaft, 3 groups | 808594805 | 73 | 2% | 99,810 | 70000 (19.7) 105000 (59.9; 36.1) 85732 (14.3) 94878 (22.7) 99810 (29.7; 15.2) |
| 12:20 | SOFAJRaft, 1 group | 674776084 | 55 | 8% | 142,407 | 130000 (54.0; 18.7) 156000 (59.9; 39.9) 142407 (26.8; 18.7) |
| 12:21 | `52da3a6d`* | 395915408 | 46 | 0% | 101,251 | 230000 (655.4; 419.8) 191666 (156.7; 41.7) 159721 (39.4; 757.8) 133100 (223.2; 114.7) 110916 (134.1; 55.0) 92430 (62.7; 8.7) 101251 (9.0) |
| 12:31 | `52da3a6d`* | 242801848 | 30 | 0% | 164,316 | 150000 (76.3; 18.2) 180000 (45.6; 79.9) 164316 (24.1) |
| 12:32 | `8b6f7cfa`* | 626251381 | 35 | 1% | 136,930 | 150000 (481.3; 27.5) 125000 (21.9) 136930 (24.4) |
| 12:39 | SOFAJRaft, 1 group | 1999178720 | 95 | 0% | 142,407 | 130000 (16.4) 156000 (52.5; 46.6) 142407 (18.9) |
| 12:40 | `52da3a6d`* | 1012017385 | 81 | 0% | 114,108 | 150000 (378.9; 248.8) 125000 (34.6; 34.8) 104166 (16.1) 114108 (128.5; 12.2) |
| 12:48 | SOFAJRaft, 1 group | 2090378381 | 75 | 1% | 130,000 | 130000 (42.8; 13.9) 156000 (33.5; 56.1) 142407 (35.1; 44.5) |
| 12:49 | `d9e65879` | 1911874035 | 89 | 3% | 259,200 | 150000 (12.4) 180000 (15.4) 216000 (14.5) 259200 (54.5; 23.4) 311040 (35.8; 52.5) 283939 (208.9; 383.0) |
| 12:53 | `d9e65879` | 1229950459 | 108 | 2% | 150,000 | 216000 (243.7; 169.0) 180000 (123.4; 45.6) 150000 (135.2; 24.2) 164316 (31.5; 30.5) |
| 12:54 | `d9e65879` | 1131003668 | 105 | 0% | 164,316 | 216000 (598.0; 708.6) 180000 (47.1; 159.7) 150000 (19.8) 164316 (19.5) |
| 12:55 | SOFAJRaft, 2 groups | 2112187748 | 119 | 26% | 118,673 | 130000 (72.7; 73.2) 108333 (65.3; 14.8) 118673 (24.8) |

## Neo4j

`comparisons/neo4j --cores 6 --threads 4 --scale 0.002 --warm-up 40s --duration 6s --no-queries --schema index_paid`. Checks per second with 16, 48 and 128 sessions:

| Seed | Neo4j 5.26.30 | `52da3a6d`* | Ratio of the best trials |
|--:|---|---|--:|
| 191973099 | 560; 642; 632 | 964; 1,670; 2,245 | 3.5 |
| 1835912388 | 463; 567; 598 | 1,303; 2,443; 3,206 | 5.4 |

Neo4j's rate is half of its [earlier one](../bolt.md#against-neo4j) per core, for an unknown reason. raftgraph's rate still rose at 128 sessions. Two more runs gave no figure. In one, glibc aborted the generator ("unaligned tcache chunk") while Neo4j's driver closed, before raftgraph's side began.
The other used `--server-home`, with which the nodes had no Bolt address.

The whole script, with its installation, ran once on overloaded cores at scale 0.0005. Its ten queries gave equal records in 999 cases; in one ring search both sides timed out.

## A check in Cypher

`bench payments --nodes 3 --cores 3 --scale 0.001 --scenario steady --only checks --variant production --schema index-paid --consumers 5 --warm-up 30s --duration 10s --rate 4000`, with and without `--cypher`.

| Build | Request | Seed | Steal | Timely checks | Check p50; p99, ms | Server CPU, µs | Ratio |
|---|---|--:|--:|--:|---|--:|--:|
| Shortly before `a2b8ed6a` | Native | 1970709146 | 4.8% | 100% | 2.1; 8.5 | 712 | |
| | Cypher | 397130930 | 2.8% | 99.983% | 5.8; 22.7 | 1,949 | 2.7 |
| | Cypher, profiled | 135377912 | 0.2% | 99.988% | 4.5; 16.2 | 1,902 | 2.7 |
| `d9e65879` | Native | 643594474 | 0.1% | 100% | 0.9; 7.0 | 575 | |
| | Cypher | 137304785 | 0.1% | 99.988% | 3.1; 14.5 | 1,695 | 2.9 |

In the Cypher runs, 9,380, 3,508 and 4,864 requests failed, nearly all in the warm-up. In the one inspected, the driver's queue for connections was full.

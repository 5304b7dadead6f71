# `box` reports for 0.2.0

All runs are from shared 32-vCPU AMD EPYC VMs with 128 GiB of memory. Each checkout was built with
`bin/raftgraph admin archive-classes`. Every run is listed. The latest measured commit is `f17426fd`; earlier commits follow it.

## Runs of `f17426fd`

**No rate is rated: 62,000 payments/s passed one full run of three.** No run had a violation. The runs were on one VM, in this order.
[`box-0.2.0.jsonl`](box-0.2.0.jsonl) has their reports without timelines. A planned `steady` run at 100,000/s was omitted for lack of time.

```sh
bin/raftgraph bench payments --profile box --rate 62000 --format json   # three times
bin/raftgraph bench payments --profile box --rate 50000 --scenario slow-node --scale 0.01 --duration 190s --warm-up 20s --format json
bin/raftgraph bench payments --profile box --rate 25000 --variant production --scale 0.01 --duration 100s --warm-up 25s --format json
bin/raftgraph bench payments --profile box --rate 17000 --scenario steady --scale 0.005 --duration 15s --format json
```

| Field | Full 1 | Full 2 | Full 3 | `slow-node` | `production` | `steady` |
|---|--:|--:|--:|--:|--:|--:|
| Payments/s | 62,000 | 62,000 | 62,000 | 50,000 | 25,000 | 17,000 |
| `seed` | 311104155 | 2021274819 | 404510051 | 1146178026 | 224504594 | 2093437202 |
| `passed` | true | false | false | false | false | true |
| `timely_check_percent` | 99.97 | 99.63 | 99.988 | 99.851 | 59.969 | 100.0 |
| Write p50 / p99, ms | 10.4 / 20.5 | 10.1 / 22.0 | 10.6 / 39.7 | 9.5 / 18.3 | 22.1 / 87.6 | 9.7 / 14.4 |
| Check p50 / p99, ms | 7.2 / 17.8 | 7.0 / 21.1 | 7.2 / 17.7 | 6.7 / 16.9 | 25.9 / 9,175.0 | 5.4 / 10.4 |
| Delivery p50 / p99, ms | 29.8 / 99.3 | 27.4 / 96.8 | 31.7 / 99.3 | 22.3 / 69.1 | 70.7 / 254.0 | 20.7 / 37.6 |
| Failed requests | 0 | 0 | 0 | 0 | 19,138 | 0 |
| `server_cpu_us_per_payment` | 261 | 256 | 260 | 331 | 760 | 590 |
| Growth of `raftgraph.elections` | 44 | 78 | 68 | 115 | 42 | 0 |
| `write_outage_ms` | 113 | 104 | 106 | | 257 | |
| `catch_up_ms` | 16,882 | 16,714 | 16,649 | | 9,979 | |
| CPU steal time, s | 75 | 72 | 103 | 70 | 30 | 15 |

- **Full 2** had 64,129 of its 68,538 late checks in seconds 171 to 173, with the rack down. Node 3 logged that its peers measured it as slow for 1.4 s.
  Writes took up to 473 ms, but checks up to 8.7 s, while those sent from second 174 on had a p99 below 50 ms. Disk writes, I/O wait and steal time
  did not rise. The cause was not traced.
- **Full 3** had 384,017 of its 430,008 late writes before the kill, while checks were timely. I/O wait rose from 2% to 3-7% with no more bytes
  written, so the disk is the first suspect.
- **`slow-node`** had 1,097 late checks under `cpu`, 5,608 under `delay`, 5,906 under `bandwidth` and 1,231 under `pauses`. The limit allows 9,500 in all.
- **`production`** was overloaded for 22 s after the kill and 23 s after the restart, and checks reached their timeout of 10 s. In between, with the rack
  still down, each second's check p99 was 32 to 127 ms. Write p99 was 30.6 ms even before the kill.
- **`steady`** cost 590 µs per payment, against 456 for `0ff87d8f` on another VM.

### Reconnecting consumers

```sh
bin/raftgraph bench reconnect --rate 50000 --scale 0.01 --warm-up 20s --duration 36s --operations PUT_VERTEX --format json
```

Seed 94154012 failed. Consumers resumed within 1,430 ms, but **`live_p99_ratio` was 107**, against 5.65 in the one run of `0ff87d8f`.
In the storm, write p99 rose from 16.1 to 86.5 ms, and check p99 from 13.6 to 1,458 ms. The slowest check took 6.1 s.

### Repair

```sh
bin/raftgraph bench repair --nodes 3 --shards 1 --cores 2 --rate 1000 --consumers 5 --scenario replica --rounds 1 --method peers,replay --format json
```

Seed 1921103396: one replica of 9,375,000 edges missed 937,500 writes. `full_service_speedup` was 1.27.

| Method | Open, ms | Repair, ms | Full service, ms | Leader's byte share | `live_p99_ratio` |
|---|--:|--:|--:|--:|--:|
| `peers` | 3,127 | 1,626 | 4,753 | 0.7% | 2.02 |
| `replay` | 2,095 | 3,931 | 6,026 | 100% | 1.45 |

## `4a59bace` against `f17426fd`

The commits alternated on another VM in the order of the columns, each with its own generator. Each column is these two runs. None had a violation.

```sh
bin/raftgraph bench payments --profile box --variant production --rate 20000 --scale 0.005 --warm-up 25s --duration 60s --format json
bin/raftgraph bench payments --profile box --rate 60000 --scenario steady --scale 0.005 --warm-up 20s --duration 15s --format json
```

**`production` improved, but failed all six runs. The standard workload passed all six, but became slower:** by the medians, it takes 6% more CPU, and
check p99 is 25% higher. The ranges do not overlap. The window of 15 s does not separate a longer warm-up from a higher steady cost.

| Field | `4a59bace` | `f17426fd` | `4a59bace` | `f17426fd` | `4a59bace` | `f17426fd` |
|---|--:|--:|--:|--:|--:|--:|
| Wait for the host's CPUs, s | 5.0 | 10.6 | 4.6 | 0.8 | 9.8 | 0.8 |
| **`production`**, `seed` | 1769209226 | 490201649 | 2005111369 | 219604572 | 1753358710 | 2117636380 |
| `timely_check_percent` | 60.996 | 79.513 | 66.279 | 97.303 | 51.032 | 95.137 |
| Check p50 / p99, ms | 27.4 / 10,027 | 14.8 / 3,391 | 26.1 / 3,801 | 10.8 / 93 | 46.8 / 7,733 | 10.6 / 147 |
| Write p50 / p99, ms | 23.6 / 69.1 | 15.9 / 77.8 | 22.7 / 81.9 | 12.5 / 58.9 | 28.3 / 85.0 | 12.4 / 68.1 |
| Delivery p99, ms | 254 | 243 | 255 | 195 | 260 | 212 |
| `server_cpu_us_per_payment` | 1,039 | 960 | 1,003 | 915 | 1,023 | 911 |
| Failed requests | 21,948 | 21 | 11 | 0 | 4,240 | 0 |
| `write_outage_ms` | 144 | 223 | 218 | 170 | 176 | 220 |
| **Standard**, `seed` | 1656711596 | 848618498 | 673772886 | 332647434 | 1941674679 | 1506416824 |
| `timely_check_percent` | 100 | 100 | 100 | 100 | 100 | 100 |
| Check p50 / p99, ms | 6.6 / 13.8 | 8.1 / 20.5 | 6.3 / 12.5 | 7.5 / 17.2 | 6.6 / 13.7 | 7.0 / 16.0 |
| Write p50 / p99, ms | 9.9 / 15.6 | 11.4 / 22.1 | 9.4 / 15.2 | 10.3 / 17.7 | 9.9 / 15.7 | 9.9 / 16.9 |
| Delivery p99, ms | 79 | 102 | 54 | 92 | 87 | 80 |
| `server_cpu_us_per_payment` | 313 | 341 | 293 | 330 | 312 | 316 |

## `6aa9e70` against `0ff87d8f` at 60,000 payments/s

```sh
bin/raftgraph bench payments --profile box --rate 60000 --scale 0.01 --duration 60s --warm-up 25s --format json
```

The commits alternated on one VM in the order of the columns, each with its own generator.
**`6aa9e70` passed all three runs, and `0ff87d8f` failed all three.** Most of its late writes follow the rack's restart.

| Field | `6aa9e70` | `0ff87d8f` | `6aa9e70` | `0ff87d8f` | `6aa9e70` | `0ff87d8f` |
|---|--:|--:|--:|--:|--:|--:|
| `seed` | 1357006411 | 271954917 | 1170861340 | 2001543108 | 1480304814 | 359976417 |
| `passed` | true | false | true | false | true | false |
| `failed_limits` | None | Checks, write p99 | None | Write p99 | None | Checks, write p99 |
| `timely_check_percent` | 99.946 | 99.675 | 99.99 | 99.933 | 99.99 | 99.703 |
| `violation_count` | 0 | 0 | 0 | 0 | 0 | 0 |
| `failures` | None | None | None | None | None | None |
| Write p50, ms | 9.855 | 10.815 | 9.727 | 10.495 | 9.151 | 11.263 |
| Write p99, ms | 16.895 | 37.631 | 16.127 | 25.599 | 14.975 | 33.535 |
| Write p99.9, ms | 37.375 | 95.743 | 24.447 | 59.903 | 31.359 | 70.143 |
| Write maximum, ms | 98.815 | 380.927 | 102.911 | 190.463 | 113.151 | 219.135 |
| Late writes, of 3,600,000 | 8244 | 89818 | 3174 | 37679 | 5786 | 73562 |
| Check p50, ms | 6.527 | 7.743 | 6.399 | 7.359 | 6.143 | 8.031 |
| Check p99, ms | 14.079 | 33.791 | 13.119 | 22.399 | 11.775 | 30.847 |
| Check p99.9, ms | 37.375 | 77.311 | 22.655 | 45.311 | 21.247 | 76.799 |
| Check maximum, ms | 97.279 | 317.439 | 72.703 | 121.343 | 82.431 | 317.439 |
| Late checks, of 3,600,000 | 1936 | 11609 | 342 | 2364 | 344 | 10597 |
| Delivery p50, ms | 22.527 | 34.047 | 20.735 | 37.631 | 14.079 | 45.567 |
| Delivery p99, ms | 92.159 | 111.615 | 91.647 | 105.471 | 66.047 | 114.687 |
| Delivery p99.9, ms | 323.583 | 192.511 | 342.015 | 182.271 | 299.007 | 257.023 |
| Delivery maximum, ms | 876.543 | 399.359 | 839.679 | 405.503 | 839.679 | 516.095 |
| Late deliveries, of 34.74M | 45372 | 8943 | 47520 | 11696 | 40981 | 37168 |
| `edges_examined_per_check` | 231.05 | 231.273 | 230.891 | 230.849 | 231.108 | 231.101 |
| `server_cpu_us_per_payment` | 263.964 | 288.931 | 255.036 | 286.731 | 237.878 | 295.1 |
| `messages_per_payment` | 6.925 | 17.016 | 7.01 | 16.932 | 7.147 | 17.005 |
| `network_writes_per_payment` | 1.585 | 1.697 | 1.603 | 1.822 | 1.63 | 1.728 |
| `fsyncs_per_payment` | 0.075 | 0.068 | 0.076 | 0.073 | 0.079 | 0.069 |
| `generator_cpu_us_per_payment` | 55.319 | 56.275 | 56.706 | 56.986 | 56.661 | 57.936 |
| `generator_cores_used` | 3.318 | 3.376 | 3.402 | 3.418 | 3.399 | 3.475 |
| Growth of `raftgraph.elections` | 22 | 104 | 22 | 108 | 22 | 87 |
| Killed nodes | 2, 5 | 1, 4 | 2, 5 | 1, 4 | 1, 4 | 1, 4 |
| `write_outage_ms` | 98.815 | 129.023 | 102.911 | 141.311 | 113.151 | 106.495 |
| `catch_up_ms` | 7749 | 10467 | 7936 | 9427 | 6239 | 10044 |

The phases of `rack_failure`, as p50 in ms / p99 in ms / `late_count`:

| Phase | `6aa9e70` | `0ff87d8f` | `6aa9e70` | `0ff87d8f` | `6aa9e70` | `0ff87d8f` |
|---|--:|--:|--:|--:|--:|--:|
| Before, write | 9.343 / 14.719 / 279 | 9.663 / 14.847 / 442 | 9.023 / 13.375 / 134 | 9.919 / 15.551 / 444 | 8.703 / 12.607 / 8 | 10.175 / 16.255 / 416 |
| Before, check | 6.239 / 12.607 / 0 | 6.463 / 13.055 / 0 | 5.983 / 11.135 / 0 | 6.655 / 13.887 / 0 | 5.887 / 10.495 / 0 | 6.847 / 14.655 / 0 |
| Before, delivery | 17.407 / 46.079 / 163 | 27.647 / 75.263 / 1138 | 15.551 / 35.071 / 6 | 36.095 / 89.087 / 1877 | 12.223 / 27.391 / 0 | 39.167 / 98.303 / 7244 |
| Down, write | 9.791 / 16.127 / 2332 | 10.303 / 18.303 / 4603 | 9.727 / 15.359 / 1881 | 10.495 / 22.271 / 11330 | 9.215 / 14.591 / 3835 | 11.263 / 29.951 / 22155 |
| Down, check | 6.271 / 12.735 / 290 | 6.783 / 15.551 / 653 | 6.239 / 12.159 / 342 | 6.847 / 19.455 / 1951 | 6.015 / 11.199 / 344 | 7.423 / 33.791 / 6660 |
| Down, delivery | 18.943 / 57.855 / 45209 | 27.135 / 88.575 / 5764 | 17.407 / 53.759 / 47514 | 30.079 / 94.719 / 9645 | 12.031 / 30.847 / 40981 | 41.983 / 111.103 / 29717 |
| After, write | 10.239 / 18.431 / 5633 | 12.991 / 54.271 / 84773 | 10.175 / 17.279 / 1159 | 11.007 / 32.639 / 25905 | 9.407 / 15.935 / 1943 | 12.159 / 44.031 / 50991 |
| After, check | 6.911 / 15.807 / 1646 | 10.751 / 45.567 / 10956 | 6.815 / 14.271 / 0 | 8.575 / 25.215 / 413 | 6.431 / 12.671 / 0 | 9.791 / 33.791 / 3937 |
| After, delivery | 36.095 / 97.279 / 0 | 55.807 / 127.487 / 2041 | 37.119 / 96.255 / 0 | 52.479 / 111.615 / 174 | 20.351 / 74.751 / 0 | 54.271 / 122.879 / 207 |

## Single runs of `0ff87d8f`

These ran in this order on a second VM of the same type. Each ran once, so none establishes a rated load.
The full run used 50,000 payments/s because 60,000 had failed.

```sh
bin/raftgraph bench payments --profile box --rate 50000 --format json
bin/raftgraph bench payments --profile box --scenario slow-node --rate 50000 --scale 0.01 --duration 190s --warm-up 20s --format json
bin/raftgraph bench payments --profile box --variant production --rate 20000 --scale 0.01 --duration 60s --format json
bin/raftgraph bench payments --profile box --rate 17000 --scenario steady --scale 0.005 --duration 15s --format json
```

| Field | Full, 50,000/s | `slow-node`, 50,000/s | `production`, 20,000/s | `steady`, 17,000/s |
|---|--:|--:|--:|--:|
| `seed` | 312338880 | 219564835 | 1820017565 | 1468500539 |
| `passed` | true | false | false | true |
| `failed_limits` | None | Checks | Checks, write p99, delivery p99 | None |
| `timely_check_percent` | 99.996 | 99.876 | 71.024 | 100.0 |
| `violation_count` | 0 | 0 | 0 | 0 |
| `failures` | None | None | 16 `OVERLOADED` | None |
| Payments | 15000000 | 9500000 | 1200000 | 255000 |
| Write p50, ms | 9.215 | 8.959 | 23.807 | 8.319 |
| Write p99, ms | 17.279 | 18.815 | 94.207 | 12.159 |
| Write p99.9, ms | 38.399 | 136.191 | 178.175 | 16.895 |
| Write maximum, ms | 171.007 | 532.479 | 430.079 | 44.031 |
| Late writes | 51138 | 50402 | 557710 | 90 |
| Check p50, ms | 6.207 | 6.271 | 26.495 | 4.927 |
| Check p99, ms | 15.551 | 15.935 | 3833.855 | 9.023 |
| Check p99.9, ms | 27.263 | 58.879 | 6914.047 | 14.015 |
| Check maximum, ms | 129.535 | 729.087 | 10158.079 | 32.255 |
| Late checks | 608 | 11676 | 346709 | 0 |
| Deliveries | 144749990 | 91674670 | 11579960 | 2460750 |
| Delivery p50, ms | 22.783 | 22.527 | 75.775 | 19.583 |
| Delivery p99, ms | 87.551 | 80.383 | 252.927 | 35.839 |
| Delivery p99.9, ms | 104.447 | 154.623 | 292.863 | 38.911 |
| Delivery maximum, ms | 237.567 | 679.935 | 544.767 | 69.119 |
| Late deliveries | 0 | 32074 | 127921 | 0 |
| `edges_examined_per_check` | 251.821 | 280.738 | 254.436 | 187.358 |
| `server_cpu_us_per_payment` | 294.883 | 327.297 | 986.95 | 455.961 |
| `messages_per_payment` | 19.33 | 21.831 | 26.418 | 31.755 |
| `network_writes_per_payment` | 2.432 | 3.169 | 3.192 | 4.515 |
| `fsyncs_per_payment` | 0.082 | 0.107 | 0.179 | 0.273 |
| `generator_cpu_us_per_payment` | 61.277 | 66.321 | 261.925 | 126.902 |
| `generator_cores_used` | 3.064 | 3.316 | 5.237 | 2.155 |
| Growth of `raftgraph.elections` | 108 | 143 | 64 | 0 |
| Killed nodes | 1, 4 | | 3, 6 | |
| `write_outage_ms` | 102.4 | | 145.41 | |
| `catch_up_ms` | 14994 | | 10643 | |

In `production`, `timely_check_percent` implies about 1,000 more misses than the late checks. With no violation, those would be
undecided answers; the field `answers` was not recorded.

The phases, as p50 in ms / p99 in ms / `late_count`:

| Run | Phase | From second | Write | Check | Delivery |
|---|---|--:|--:|--:|--:|
| Full | Before | 0 | 8.83 / 12.67 / 22 | 5.95 / 10.69 / 0 | 20.99 / 44.29 / 0 |
| | Down | 60 | 9.28 / 13.63 / 2017 | 6.05 / 10.69 / 24 | 20.61 / 39.94 / 0 |
| | After | 180 | 9.41 / 23.3 / 49099 | 6.59 / 19.45 / 584 | 27.01 / 96.25 / 0 |
| `slow-node` | `delay`, node 6 | 38 | 9.66 / 17.54 / 7439 | 6.43 / 15.23 / 4579 | 24.45 / 89.6 / 863 |
| | `cpu`, node 1 | 78 | 9.47 / 30.34 / 20140 | 7.26 / 19.71 / 1028 | 23.04 / 82.43 / 30378 |
| | `bandwidth`, node 2 | 118 | 8.38 / 23.55 / 14189 | 6.24 / 21.63 / 4692 | 22.27 / 84.99 / 832 |
| | `pauses`, node 1 | 158 | 8.77 / 15.49 / 8324 | 6.17 / 13.05 / 1377 | 24.19 / 81.92 / 1 |
| `production` | Before | 0 | 14.08 / 42.49 / 19755 | 13.95 / 46.08 / 1292 | 61.7 / 209.92 / 4167 |
| | Down | 12 | 28.93 / 78.33 / 291146 | 45.82 / 5013.5 / 227079 | 82.94 / 260.1 / 79157 |
| | After | 36 | 25.6 / 122.37 / 246809 | 27.39 / 970.75 / 118338 | 77.31 / 250.88 / 44597 |

### Reconnecting consumers

```sh
bin/raftgraph bench reconnect --rate 50000 --scale 0.01 --warm-up 20s --duration 36s --operations PUT_VERTEX --format json
```

```json
{"passed": false, "resume_max_ms": 2080, "live_p99_ratio": 5.65, "violation_count": 0, "crash_silence_max_ms": 544,
 "storm_resume_max_ms": 2080, "catch_up_ms": 4542, "payments_per_second": 50000, "consumer_count": 300,
 "behind_consumer_count": 60, "expired_consumer_count": 30, "seed": 591068021}
```

| Phase | From second | Write | Check | Delivery |
|---|--:|--:|--:|--:|
| `before_crash` | 0 | 10.24 / 19.45 / 1159 | 6.75 / 14.27 / 0 | 54.53 / 106.5 / 0 |
| `crash` | 7 | 10.69 / 33.02 / 5510 | 7.23 / 38.4 / 1126 | 55.55 / 112.64 / 0 |
| `steady` | 12 | 10.3 / 16.77 / 10 | 6.78 / 13.5 / 0 | 54.02 / 104.96 / 0 |
| `storm` | 28 | 15.1 / 46.85 / 40462 | 12.54 / 76.29 / 8438 | 65.28 / 222.21 / 1296 |

### Repair: no result

```sh
timeout -k 5 250 bin/raftgraph bench repair --profile smoke --cores 4 --shards 1 --scale 0.015625 --rate 1000 --consumers 5 \
  --scenario replica --method peers,replay --rounds 1 --format json
```

The timeout ended the run before it printed a report. Its last lines were `A status request failed: UNAVAILABLE`, with a refused
connection to one node. The benchmark kills a node itself, so these lines do not show whether the run was too large for 250 s or hung.

### Import

`ImportBenchmark` of [import.md](../import.md):

```sh
javac -proc:none -d import-classes -cp 'target/lib/*' testing/src/test/java/io/raftgraph/testing/bulk/ImportBenchmark.java
java $(grep '^--' conf/jvm.options) -cp "$PWD/import-classes:$PWD/target/lib/*" \
  io.raftgraph.testing.bulk.ImportBenchmark /tmp/transfers.csv
```

```text
30000000 edges created in 30.1 s: 996214 edges/s, 19.6 us of server CPU per edge
```

The timeout of the whole series ended the process after it had printed this line, about 55 s after its launch.

## With the leadership ramp: `f8045e12` and `7a6a7d3b`

[`box-0.2.0.jsonl`](box-0.2.0.jsonl) has two whole reports of `f8045e12` at 60,000 payments/s, from a third VM: 140 s at scale 0.01, which passed, and a full
run, which **failed** with a write p99 of 77.8 ms. From second 235 to 265, each second's write p99 was 61 to 231 ms, while 99.988% of all checks were timely.
Postponed checkpoints on the shared disk are the first suspect; this was not traced.

The repair that gave no result above does not hang on `b311439d`: with peers alone, two runs on 8 cores ended after about three minutes.

The first comparison was repeated with `7a6a7d3b` on a fourth VM, in the order of the columns. Contention on the host makes it inconclusive.
No run had a violation. **Two runs of `7a6a7d3b` failed more requests than the worst of `6aa9e70`, with about half of its wait for the host's CPUs.**

| Field | `6aa9e70` | `7a6a7d3b` | `6aa9e70` | `7a6a7d3b` | `6aa9e70` | `7a6a7d3b` |
|---|--:|--:|--:|--:|--:|--:|
| `seed` | 1465904870 | 775327919 | 516885425 | 381127879 | 953865123 | 1518501282 |
| Wait for the host's CPUs, s | 134 | 363 | 712 | 300 | 99 | 1 |
| `passed` | false | false | false | false | false | true |
| `timely_check_percent` | 99.817 | 56.741 | 68.278 | 45.011 | 99.855 | 99.984 |
| Failed requests | 0 | 1,219,369 | 258,294 | 1,964,706 | 0 | 0 |
| Write p99, ms | 28.3 | 101.9 | 140.3 | 110.6 | 20.6 | 17.9 |
| `server_cpu_us_per_payment` | 281 | 331 | 288 | 330 | 266 | 273 |
| `messages_per_payment` | 6.3 | 13.8 | 4.4 | 13.2 | 6.8 | 17.1 |
| Growth of `raftgraph.elections` | 21 | 58 | 42 | 81 | 22 | 24 |
| `write_outage_ms` | 144 | 179 | 272 | 344 | 105 | 139 |

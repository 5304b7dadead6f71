# What the correctness fixes cost

`af1f1dd0` (0.2.0) and `a62c4b0d` (a late build of 0.3.0) alternated on one 32-vCPU AMD EPYC VM, in the order of the columns. Each run loses a rack and gets it back.
No run had a violation.

```sh
bin/raftgraph admin archive-classes
bin/raftgraph bench payments --profile box --rate 30000 --scale 0.005 --warm-up 20s --duration 45s --format json
```

| Field | 0.2.0 | 0.3.0 | 0.2.0 | 0.3.0 | 0.2.0 | 0.3.0 |
|---|--:|--:|--:|--:|--:|--:|
| `passed` | true | true | true | true | false | false |
| `server_cpu_us_per_payment` | 523 | 486 | 456 | 467 | 538 | 572 |
| `generator_cpu_us_per_payment` | 100 | 101 | 94 | 100 | 95 | 102 |
| Write p99, ms | 24.7 | 16.5 | 14.3 | 14.7 | 58.9 | 92.2 |
| Check p99, ms | 19.3 | 14.3 | 12.0 | 12.6 | 50.7 | 111.6 |
| `timely_check_percent` | 99.972 | 99.962 | 99.998 | 99.989 | 98.972 | 92.662 |
| Wait for the host's CPUs, s | 80 | 1 | 1 | 1 | 229 | 354 |

The last two runs missed their latency limits on a busy host. In the three runs on a quiet host, 0.3.0 used 2 to 7% more server CPU and 7 to 8% more
client CPU than the one run of 0.2.0. It had more late checks in each pair, as did `ef2b7078` in three earlier pairs (520-529 µs against 501-536).
These runs do not measure deletes, imports, single replicas, HTTPS or caller-chosen request ids.

The same command for `ac2247c2`, a later build. No run had a violation. The host was busy, and less so in each run, so the latencies show no difference between the builds.

| Field | 0.2.0 | 0.3.0 | 0.2.0 | 0.3.0 | 0.2.0 | 0.3.0 |
|---|--:|--:|--:|--:|--:|--:|
| `passed` | false | false | false | false | false | true |
| `server_cpu_us_per_payment` | 514 | 520 | 514 | 526 | 517 | 515 |
| `generator_cpu_us_per_payment` | 93 | 100 | 93 | 103 | 97 | 105 |
| Write p99, ms | 38.7 | 54.5 | 41.2 | 31.6 | 28.8 | 19.7 |
| Check p99, ms | 30.3 | 43.5 | 30.3 | 24.1 | 20.5 | 15.6 |
| `timely_check_percent` | 99.898 | 99.367 | 99.819 | 99.881 | 99.991 | 99.992 |
| Wait for the host's CPUs, s | 364 | 353 | 267 | 200 | 150 | 34 |

The same command for `78785b78`. No run had a violation. In each pair, 0.3.0 used 2 to 4% more server CPU and 5 to 8% more client CPU, and had more late checks.

| Field | 0.2.0 | 0.3.0 | 0.2.0 | 0.3.0 | 0.2.0 | 0.3.0 |
|---|--:|--:|--:|--:|--:|--:|
| `passed` | false | false | true | true | true | true |
| `server_cpu_us_per_payment` | 512 | 522 | 486 | 493 | 450 | 467 |
| `generator_cpu_us_per_payment` | 97 | 104 | 98 | 102 | 92 | 99 |
| Write p99, ms | 29.3 | 20.2 | 15.0 | 17.0 | 14.5 | 20.0 |
| Check p99, ms | 21.4 | 17.4 | 12.8 | 14.2 | 11.9 | 14.0 |
| `timely_check_percent` | 99.982 | 99.881 | 99.999 | 99.958 | 99.997 | 99.995 |
| Wait for the host's CPUs, s | 107 | 15 | 2 | 11 | 1 | 7 |

## The fence, the new group and import rules, and the schema

`8b6f7cfa` (0.3.0) and `63b746fb` alternated on one 32-vCPU AMD EPYC VM. Each run loses a rack and gets it back. No run had a violation or a failed request,
and every run missed the limits for timely checks and write p99. No run declares a schema.

```sh
bin/raftgraph bench payments --profile box --variant production --rate 12000 --scale 0.005 --warm-up 20s --duration 45s --format json
```

| Field | 0.3.0 | New | 0.3.0 | New | 0.3.0 | New |
|---|--:|--:|--:|--:|--:|--:|
| CPU time of the whole run, s | 1,908 | 1,898 | 1,851 | 1,823 | 1,855 | 1,834 |
| Write p99, ms | 49.7 | 44.0 | 36.1 | 35.8 | 38.4 | 39.4 |
| Check p99, ms | 43.0 | 40.7 | 31.5 | 30.8 | 34.8 | 35.3 |
| `timely_check_percent` | 99.451 | 99.348 | 99.741 | 99.756 | 99.663 | 99.567 |
| Wait for the host's CPUs, s | 61 | 23 | 5 | 3 | 4 | 3 |

The builds differ less than the runs of one build do.

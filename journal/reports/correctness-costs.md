# What the correctness fixes cost

`af1f1dd0` (0.2.0) and `ef2b7078` alternated on one 32-vCPU AMD EPYC VM, in the order of the columns. Each run loses a rack and gets it back. No run had a violation.

```sh
bin/raftgraph admin archive-classes
bin/raftgraph bench payments --profile box --rate 30000 --scale 0.005 --warm-up 20s --duration 45s --format json
```

| Field | `af1f1dd0` | `ef2b7078` | `af1f1dd0` | `ef2b7078` | `af1f1dd0` | `ef2b7078` |
|---|--:|--:|--:|--:|--:|--:|
| `passed` | false | true | true | true | true | true |
| `server_cpu_us_per_payment` | 536 | 529 | 523 | 521 | 501 | 520 |
| Write p99, ms | 30.3 | 20.7 | 18.6 | 17.7 | 18.7 | 17.9 |
| Check p99, ms | 23.3 | 16.9 | 15.3 | 14.7 | 14.4 | 14.8 |
| `timely_check_percent` | 99.979 | 99.976 | 99.987 | 99.983 | 99.992 | 99.977 |
| Wait for the host's CPUs, s | 86 | 56 | 26 | 14 | 29 | 8 |

CPU and latency do not differ beyond the spread of the runs. The first run missed its write p99 limit on a busy host. The fixed build had slightly more late checks in each pair.
This run does not measure deletes, imports, single replicas, HTTPS or caller-chosen request ids.

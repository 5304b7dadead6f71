# Every operation through every interface

`bench operations --nodes 3 --cores 2` at about commit `c642b8d`, one run per scale, each on its own 8-core VM. Scale
0.0125 gives each core the edges of the `box` profile; 0.05 was not run. Values are p50 in ms with one request in flight.
No operation failed. Each cell had 400 ms, so a value above that is a single sample, and the first rows ran on cold code.

| Operation | 0.005: Java | gRPC | HTTP | CLI | 0.0125: Java | gRPC | HTTP | CLI |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| get_vertex | 0.58 | 0.60 | 1.57 | 3621 | 1.34 | 1.02 | 7.10 | 4751 |
| get_follower | 0.25 | 0.30 | 0.94 | 647 | 1.10 | 0.40 | 3.97 | 758 |
| get_edge | 0.38 | 0.42 | 0.82 | 524 | 1.16 | 0.77 | 2.50 | 778 |
| recent_payments | 0.55 | 0.41 | 0.96 | 619 | 1.78 | 0.66 | 2.90 | 909 |
| transfer_totals | 0.56 | 0.42 | 0.76 | 713 | 1.39 | 1.05 | 3.94 | 848 |
| shared_devices | 0.62 | 0.57 | 0.96 | 569 | 1.39 | 1.00 | 4.35 | 922 |
| two_hop_transfers | 0.67 | 0.73 | 0.96 | 606 | 1.42 | 1.35 | 2.51 | 922 |
| transfer_cycle | 1.06 | 0.88 | 1.39 | 700 | 1.74 | 1.68 | 3.70 | 770 |
| shortest_path | 1.10 | 0.97 | 1.36 | 557 | 2.18 | 1.92 | 6.37 | 848 |
| subgraph | 1.15 | 1.19 | 1.66 | 676 | 3.04 | 3.34 | 5.44 | 774 |
| scan_page | 1.24 | 1.13 | 1.72 | 569 | 2.51 | 3.26 | 17.3 | 1032 |
| status | 1.21 | 1.10 | 1.58 | 684 | 3.74 | 2.82 | 4.19 | 1040 |
| stream_latest | 1.75 | 0.68 | 1.30 | 1180 | 4.80 | 0.85 | 4.83 | 1434 |
| stream_earliest | 264 | 215 | 367 | 2720 | 1417 | 946 | 1229 | 4489 |
| stream_snapshot | 183 | 614 | 627 | 2654 | 586 | 1311 | 1589 | 4194 |
| put_vertex | 0.88 | 0.90 | 1.24 | 655 | 2.29 | 2.62 | 4.22 | 774 |
| put_edge | 1.67 | 1.53 | 2.21 | 614 | 3.38 | 4.70 | 6.34 | 979 |
| put_1000_edges | 15.8 | 16.3 | 31.7 | 868 | 25.3 | 22.4 | 38.4 | 983 |
| delete_edge | 1.70 | 1.71 | 1.92 | 516 | 3.14 | 3.97 | 4.45 | 741 |
| delete_vertex | 3.82 | 4.48 | 4.32 | 504 | 6.14 | 6.53 | 6.62 | 709 |
| super_degree | 0.35 | 0.31 | 0.40 | 664 | 0.69 | 0.70 | 0.98 | 1147 |
| super_get_edge | 0.31 | 0.30 | 0.34 | 680 | 0.39 | 0.98 | 1.41 | 1020 |
| super_newest | 0.31 | 0.29 | 0.46 | 489 | 1.08 | 0.60 | 2.32 | 864 |
| super_window | 0.28 | 0.32 | 0.51 | 545 | 1.01 | 0.90 | 1.49 | 922 |
| super_page | 1.64 | 1.40 | 3.33 | 524 | 3.26 | 2.62 | 10.1 | 999 |
| super_sum_100k | 7.58 | 7.52 | 7.42 | 619 | 12.7 | 14.8 | 14.0 | 905 |
| super_sum_all | 514 | 506 | 477 | 1139 | 578 | 504 | 537 | 1417 |
| super_put_edge | 1.23 | 1.42 | 1.62 | 557 | 4.38 | 3.65 | 6.24 | 758 |
| super_delete_edge | 1.67 | 2.37 | 1.66 | 545 | 4.22 | 5.09 | 6.18 | 893 |

- On the vertex with 5M edges (`super_`), point operations cost about what they cost elsewhere. Only the sums grow with
  the edges that they read.
- The largest gap is the CLI: 0.5-1 s per command. Its first invocation took 3.6-4.8 s; the cause was not examined.
- No gap was fixed as a result of this run.

## Repeated after the store and import work

At scale 0.005 no operation failed, and the order was the same. Through the Java client, reads took 0.3-1.6 ms, `put_edge` 1.4 ms,
`put_1000_edges` 13.5 ms and `super_sum_all` 350 ms. The CLI took 0.5-1.2 s per request, and is still the largest gap.

At scale 0.025 none failed either: reads took 0.4-3.9 ms, `put_edge` 3.9 ms and the CLI 0.7-1.4 s. Scale 0.05 was not
tried, because three replicas would not fit the VM.

The CLI's time is the JVM's start. Without the class archive a `get` takes 1.2 s, and with it 0.69-0.80 s; the slow first invocation (3.0 s)
writes the archive. JDK 25's AOT cache gave 0.62-0.67 s in four alternating runs, but takes 5.6 s to create, and was not adopted.

## On `box` at scale 0.05

`bench operations --duration 250ms` at `ff9f28d`, one run, p50 in ms. The first rows ran on cold code, and no operation failed.
The order is unchanged, and the CLI's start is still the largest gap.

| Operation | Java | gRPC | HTTP | CLI |
|---|--:|--:|--:|--:|
| get_vertex | 1.65 | 1.42 | 6.37 | 3309.57 |
| get_follower | 1.26 | 0.87 | 4.77 | 757.76 |
| get_edge | 1.17 | 0.71 | 1.99 | 593.92 |
| recent_payments | 1.24 | 0.84 | 2.46 | 671.74 |
| transfer_totals | 1.02 | 0.58 | 1.86 | 540.67 |
| shared_devices | 1.12 | 0.64 | 1.82 | 684.03 |
| two_hop_transfers | 1.37 | 0.76 | 1.67 | 741.38 |
| transfer_cycle | 2.21 | 1.26 | 2.58 | 638.98 |
| shortest_path | 2.19 | 1.67 | 3.06 | 749.57 |
| subgraph | 2.53 | 1.62 | 3.14 | 671.74 |
| scan_page | 5.09 | 4.35 | 7.23 | 774.14 |
| status | 2.96 | 1.70 | 2.50 | 671.74 |
| stream_latest | 2.67 | 0.83 | 3.54 | 978.94 |
| stream_earliest | 3932.16 | 3932.16 | 4980.74 | 5832.70 |
| stream_snapshot | 3522.56 | 3522.56 | 7602.18 | 9043.97 |
| put_vertex | 1.73 | 1.70 | 3.30 | 745.47 |
| put_edge | 3.15 | 3.41 | 5.15 | 745.47 |
| put_1000_edges | 12.16 | 8.64 | 28.54 | 737.28 |
| delete_edge | 3.31 | 3.17 | 3.12 | 655.36 |
| delete_vertex | 5.82 | 6.02 | 6.82 | 593.92 |
| super_degree | 0.40 | 0.49 | 1.10 | 770.05 |
| super_get_edge | 0.45 | 0.43 | 1.16 | 757.76 |
| super_newest | 0.72 | 0.56 | 1.26 | 675.84 |
| super_window | 0.64 | 0.62 | 1.57 | 770.05 |
| super_page | 2.46 | 2.35 | 8.58 | 819.20 |
| super_sum_100k | 11.14 | 11.84 | 13.95 | 782.34 |
| super_sum_all | 387.07 | 370.69 | 366.59 | 1425.41 |
| super_put_edge | 3.79 | 3.50 | 5.63 | 827.39 |
| super_delete_edge | 3.41 | 3.87 | 4.80 | 626.69 |

## Idle CPU

An empty default cluster (3 nodes, 64 shards) on one of those VMs, from 60 s after its start. In three consecutive
periods of 20 s, each node used 4.2-4.7%, 3.7-3.9% and 3.0-3.5% of one core, so it had not yet settled.

# `box` reports for 0.2.0

Commit `0ff87d8f`, on a shared 32-vCPU AMD EPYC VM with 128 GiB of memory. Each checkout was built with
`bin/raftgraph admin archive-classes`. The figures are fields of the JSON reports. Every run is listed.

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

# Long scans, budgets and path search

## A sliced scan must not miss an edge

The first design kept shards stateless: return a position, and let the coordinator continue from it. But an update that moves
an edge's timestamp across that position hides an edge that was acknowledged before the read began. Restarting on any change
would never finish on a busy merchant. So a suspended scan stays on its shard and copies edges before they change
(`ScanIsolation`). Client paging keeps the weaker rule, and the manual says so.

## A limit after a vertex filter

The filter runs on other shards, yet `limit` applies after it and `truncated` must be exact. Each round fetches four times as
many candidates, again from the newest edge. That repeats at most a third of the work, and keeps each list at one instant.

## Runaway reads

Giving each of 64 parallel calls the whole budget would allow 64 times the limit. So parallel calls share a small part,
and the rest runs one call at a time.

Measured over HTTP on 3 nodes of one loop each, with the AMLSim sample, on a shared machine with a load average near 70 on 32
cores, two runs each. The small read has two hops; the runaways take 64 steps or enumerate paths, with `timeout_ms` 60,000.

| Runaways | Small read p50, ms | p99, ms | The runaways ended with |
|--:|---|---|---|
| 0 | 0.4 to 0.6 | 2.6 to 5.9 | |
| 1 | 1.5, 1.2 | 12, 10 | `LIMIT_EXCEEDED` after 7 s |
| 16 | 4.8, 5.1 | 41, 28 | Mostly `OVERLOADED`, otherwise `LIMIT_EXCEEDED` |

No small read failed, but they did get slower. The first slice of each call runs at once, and a wide hop has 64 calls.

The 7 s exposed a flaw: with the default timeout the runaway would have ended as `UNAVAILABLE`, which clients retry. A read that times out
after using 2% of the edge budget now gets `LIMIT_EXCEEDED`.

### Keeping the latency of other reads

4M edges on 3 nodes of 2 loops in an 8-core VM, with 750 two-hop reads/s and 250 writes/s. One runaway and an equally long
pause alternated for 16 s, because the host's noise exceeded the effect between separate periods. Each cell is the small
reads' p99 in ms, without and with the runaway; single runs. Every runaway ended with `LIMIT_EXCEEDED`, on average within about a second.

| Version | 64 steps | All paths | `until` | Groups of a hub | Rise of p50 |
|---|---|---|---|---|---|
| Before | 2.6, 4.6 | 2.7, 4.2 | 2.4, 5.4 | 2.9, 5.3 | 33-68% |
| Slices wait for other work; short first slices; 2,048 items in flight | 2.7, 3.5 | 2.0, 3.1 | 2.5, 4.2 | 2.2, 3.9 | 8-19% |
| Also replies of 128 KiB, and shorter slices on the coordinator | 1.8, 2.6 | 1.3, 2.0 | 7.7, 9.2 | 10.0, 12.5 | 11-14% |

The host was busy during the last two cells. The guess was that hash table growth causes the long cycles. Stack samples of cycles
over 0.7 ms showed 45 in it, and 784 in encoding requests: each continuation sent all remaining vertices of its shard again.

Stalls of 100 to 280 ms in the first runs had another cause. `cluster start` does not touch the heap in advance, so a runaway's
allocation grew the heap on an event loop. They ended with a pre-touched heap of fixed size, which the table's runs have.

On `box` at `ff9f28d`, with scale 0.01 and 50,000 payments/s, three seconds without and three with a runaway alternated six times. The runaways
took 64 steps or enumerated paths, and all 18 ended with `LIMIT_EXCEEDED`. Medians of the seconds' p99, in ms:

| | 64 steps | Paths | 64 steps | Paths | 64 steps | Paths |
|---|---|---|---|---|---|---|
| Checks without, with | 12.2, 13.0 | 11.1, 15.3 | 10.0, 10.2 | 11.0, 11.3 | 11.0, 11.0 | 13.4, 11.1 |
| Writes without, with | 14.7, 16.0 | 14.3, 16.2 | 13.8, 13.9 | 14.0, 14.4 | 13.5, 14.9 | 15.1, 14.5 |

## Paths on public data

A throwaway script computed answers from the CSV files by breadth-first search over (vertex, time) states, and checked the
outcome, the length and every edge of each path. All 1,400 searches agreed, before and after the search became bidirectional.

| Search | Count | Found | Median edges examined |
|---|--:|--:|--:|
| air-routes, shortest path | 200 | 200 | 31,686 from one end; 391 from both |
| air-routes, shortest cycle | 200 | 200 | 216 |
| AMLSim, shortest path | 200 | 198 | 34,144; 400 |
| AMLSim, undirected shortest path | 200 | 200 | 55,025; 465 |
| AMLSim, rising path | 100 | 7 | 845 |
| AMLSim, cycle from a marked account | 200 | 200 | 1,875 |
| AMLSim, rising cycle from a marked account | 100 | 31 | 784 |
| AMLSim, nearest marked account | 200 | 200 | 20 |

A step with `limit`, `max_degree` or a condition on the neighbor selects different edges from its two ends, so it still searches
from one end. So do cycles and rising paths.

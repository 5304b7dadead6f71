# Leadership leaves slow nodes

## Problem

Thirty shared machines always include some that lose one to two and a half of their four cores to other guests. Such a node kept its
leaderships, and a check touches about half of the machines. Four detectors each knew only "dead or alive", and the fastest ran outside the simulator.

## Decision (`dd58e254`)

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What is measured | The round trip of a probe through the peer's loops in turn. It rides in the replication frames, so it includes the send backlog | Commit lag, which exists only from leader to follower. `DiskLagMonitor` still covers disks |
| Against what | The median peer, after adding 4 ms to both | A fixed limit, which fits one network and flags every node under overload |
| Who decides | The node itself, from the lower median of its peers' reports. From 2.5 times, a peer decides alone, because the announcement may be stuck | Each peer alone: followers would disagree, and leadership would move back and forth |
| How leadership moves | A transfer, and after 100 ms an election that a majority must support | Skipping the pre-vote |

A challenger and its supporters drop the leader's appends for one heartbeat interval. Otherwise the supporter's log is usually one entry
ahead when the request arrives. The same election replaces a silent leader, so silence no longer fails calls before 1 s.

## Measurements

30 machines with TLS, 50,000 payments/s, 60M edges, nine generators, 30 s. One run each, seven minutes apart; the median generator.

| Build | Checks within 50 ms | Check p50 / p99, ms | Write p50 / p99, ms | CPU per payment, µs |
|---|--:|--:|--:|--:|
| `6aa9e70` | 68.9% | 41 / 124 | 46 / 112 | 816 |
| With peer health alone | 84.4% | 36 / 89 | 41 / 90 | 805 |

An alternating comparison failed, because generators missed their start: each committed the heap for the whole rate. That is fixed.
Thresholds of 1.4 and 1.15 instead of 1.7 and 1.3 gave 37 elections instead of 4 and the same latency, in one run that also had no entry interval.

`slow-node` on `box` at 50,000/s, one run of `67d6f098`, had 99.33% timely checks:

| Fault | Late checks of 1.5M | When |
|---|--:|---|
| CPU hog | 340 | Scattered. Leadership returned and left repeatedly, and write p99 was 33 ms |
| Pauses | 153 | The first second |
| 60 ms of delay | 11,208 | The first second |
| A third of the bandwidth | 51,553 | The first second, and four or five returns of leadership |

A node that has shed its load looks healthy, so only a trial shows whether it has recovered. The recovery delay now quadruples instead of
doubling, and a late reply no longer ends a coordinator's avoidance of a node. The two were changed together; [Performance](../docs/performance.md) has the result.

## Leadership after a restart

Health alone returns leadership to a restarted node before its JVM has compiled the leader's code, because an unloaded node's probes are fast.
At 60,000/s on `box`, `0ff87d8f` [failed three runs of three](reports/box-0.2.0.md), mostly after the restart. `LeadershipRamp` therefore delayed and
spread the return by fixed times. It now [follows measurements](warm-start.md).

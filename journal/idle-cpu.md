# CPU of an idle node

## Problem

Each node of an idle default cluster (3 nodes, 64 shards, four loops each) used 6 to 9% of a core on the 32-vCPU VM. Nothing
spun. A node had 370 wake-ups per second, and one of an event loop costs 190 to 400 µs there, because its caches are cold.
No function had more than a sixth of the profile, so only fewer wake-ups could help.

## Result

Percent of a core per node, from `/proc/PID/task/*/schedstat`. Three clusters ran side by side on an otherwise idle machine.
Each was started with `raftgraph cluster start`, got the air-routes data, and was measured from 115 to 175 s after its start.

| | Before (`ccd0378`) | After (`5c600db`) | After, without `CAP_SYS_NICE` |
|---|--:|--:|--:|
| The three nodes | 5.9-6.3 | 1.2-1.5 | 1.7-1.8 |
| Their windows of 20 s | 5.6-6.7 | 0.9-2.0 | 1.5-2.2 |
| Event loops | 4.5 | 0.7 | 0.7 |
| Compilers | 0.6 | 0.5 | 0.5 |
| ZGC's director | 0.5 | 0.03 | 0.5 |
| Disk samples and searches for the retention floor | 0.4 | 0.03 | 0.04 |
| Wake-ups per second | 371 | 37 | 125 |

The compilers' share should end with the warm-up, but no longer run was measured. Neither was a node with much data, whose
scrub reads 16 MiB/s, or one with consumers, which keep its timers at their regular periods.

## Changes

These were measured one minute after the start of an empty cluster, while other work shared the machine.

| Change | Threads | Percent of a core | Wake-ups/s |
|---|---|--:|--:|
| [Quiescent groups](../docs/internals/consensus.md#quiescence), and repeating timers deferred to full seconds. Neither works alone | Loops | 6.6 to 1.5 | 249 to 36 |
| The origin of each node's monotonic clock is a full second of the wall clock, and the check for dense traffic uses that clock | Loops | 1.5 to 0.9 | 37 to 19 |
| Timer slack of 500 ms for ZGC's director while the node is idle | Director | 0.87 to 0.04 | 97 to 5 |
| The disk sample is a repeating timer | `io` | 0.27 to 0.03 | 10 to 1 |
| The floor is searched once a minute while only age can expire entries | `maintenance` | 0.17 to 0 | 13 to 0 |

Nodes on different machines gain from the alignment only as far as their clocks agree. After `SIGSTOP` of a quiescent leader,
a write took 1.03 s in one trial.

## Options that were not built

| Option | Reason |
|---|---|
| Only fewer and aligned timers | An earlier attempt gained 12% |
| A heartbeat every 250 ms for idle groups | An estimated 50 to 70 wake-ups per second remain, and they grow with the loops |
| Heartbeats between nodes that also carry lag samples | One loop would vouch for the commit indexes of the others, so P3 would depend on a race. Instead, the first follower read after quiescence pays a round trip |
| No group heartbeat at all | A stopped loop on a live node would never be noticed |
| Timer slack from the launcher, which needs no privilege | Every JVM thread would inherit it, also the one that waits for safepoints |

## Wrong guesses and bugs

- Leader reads must not end quiescence: the consumer group metrics read every shard every 10 s.
- A follower's ReadIndex request ended the quiescence without a flush, so the leader's node kept its slow ticks, and
  `IdleClusterTest` saw a lag of 503 ms. Ending it now requests a flush.
- The simulator's clients never pause, so its runs would rarely reach the new state. In 1,500 runs of `--focus IDLE`,
  11,933 faults hit a wholly idle cluster, and none failed.
- The new messages shifted the simulator's schedule, and two scripted tests then found older defects. In `LogDamageTest`, a repair
  discarded the only intact copy of committed entries, because no manifest proved that they were committed. In
  `RepairTransferTest`, a snapshot arrived faster than `repair.rate`, because its last chunk waited for no budget.

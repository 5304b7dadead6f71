# Recovery from a lost majority: a fence and a rebuild

Problem: the [override](override.md) let two histories of a shard exist and meet, and repaired half edges while writes went on. That caused 39 bugs,
and ten known issues remained. Nearly every fix added a rule about one more race between the repair, a delete and a returning node.

The replacement removes both races. Nodes with different plans exchange no message, and a lost shard has no leader until its halves agree with the other shards.
[The internals page](../docs/internals/recovery.md) has the result. The design below was reasoned on paper first; this page records where building it changed it.

## Where the design changed

| First design | Built | Why |
|---|---|---|
| Fence in the peer handshake | The plan id is in each batch's stamp | The simulator and relayed batches get the same fence, and connections need not be reopened |
| A member fences as soon as it stores the plan | A prepared plan only suspends the lost groups; the fence starts after all members have prepared | An interrupted command would cut the intact groups, and its repetition could not reach the members |
| A plan is accepted if the logs are as surveyed | The survey must be the node's latest and under 4 s old; the survivor's log must be at least as surveyed | A comparison of logs can strand a member forever. The survey also excludes concurrent commands |
| The survivor writes one snapshot | It appends ordinary entries outside Raft | The retained changes stay, and followers copy them with the existing repair |
| Each intact shard serves a frozen view | A plain scan, followed by the outbox | The outbox cannot be trimmed while its target has no leader, so it holds every change during the scan. Nothing is pinned, and a leader change costs nothing |
| Other replicas stop | They also keep their logs until the rebuilt leader contacts them | They can be the survivors of the next plan |
| The whole tail gets new versions | Not the edges that are shared with an intact shard | It [streamed erased values](bugs/rebuild-streams-erased-values.md), and the copy overwrites those versions anyway |
| Retries get `OUTCOME_UNKNOWN` | The same, but the outcomes are kept | Expiring them would apply a surviving request without `first_attempt_time_ms` twice |
| A refused node stops only for a plan of a majority | It also stops for a minority's plan that is older than its process | With three nodes the plan always has a minority, so two returning nodes would have served the old history forever |
| A group without a survivor starts empty | The plan also puts its survivor into the placement | A replica outside the placement is deleted, and no move to replace the dead nodes could finish |

The second-last row took three attempts. Comparing wall clocks, and forgetting the decision at a restart, [stopped a healthy cluster](bugs/mistaken-plan-fences-healthy-cluster.md);
a fence that lasted for the whole process [stranded a member](bugs/fenced-member-stays-fenced.md).

A fourth attempt replaced that row, because the order of two plans and a plan's age still came from wall clocks, and [a returning survivor stopped the live cluster](bugs/returning-survivor-fences-live-cluster.md).
These options were reasoned about, not measured:

| Option | Verdict |
|---|---|
| Order independent plans by epoch | Both usually have epoch 1, and the abandoned side may have made more plans |
| Never stop for an independent plan | A returning survivor is the only voter of its groups, so it would acknowledge writes |
| A majority is exempt at once | Two lost nodes that start together can find each other before the survivor, and would serve the old history forever |
| A majority is exempt after 3 s; between two minorities, the node that has just returned stops | Built. A lost majority that has served for longer without hearing of the plan now goes on, like one that was only cut off |

Seeds 8100040 and 8100124 of `--focus RECOVERY` then failed: the simulated operator keeps the plan with the later wall time, and an independent plan had fenced a member of it.
That operator now restarts such a member after stopping the other side, as the manual says.

Rejected: rebuilding the lost shards in order, each treating the earlier ones as intact. It needs no link positions, but one lagging survivor would then
discard edges that another survivor holds.

## Size

The estimate was 2,300 product lines deleted and 1,000 added. It became 3,262 deleted and 3,648 added, including modified lines and both clients. The code did not
shrink; what it lost is the hooks in the write, mirror and delete paths.

## Duration

Six nodes with two loops each on one 32-core machine that other jobs overloaded (load average 33 to 60), 16 shards, 6M edges. Each round lost two nodes and six shards.

| Load | A shard's rebuild | The command |
|---|---|---|
| None (the load generator had exited, which I noticed only afterwards) | 11.4 to 17.2 s | 21.1 to 22.7 s |
| Eight writers, four readers and 16 consumers; the survivor missed 10 s | 15.4 to 32.8 s | 25.4 to 38.8 s |

Each lost shard scans all shards, so the work is the number of lost shards times the size of the graph. 600M edges were not measured. One scan per intact
shard for all lost shards would divide that work by their number.

## Does the simulator see faults of the rebuild?

Each of these was removed in turn, with up to 80 seeds of `--focus RECOVERY`:

| Removed | Result |
|---|---|
| The deletion of orphaned halves | Seed 5: `RebuildChecker` |
| The adoption of the link position | Seed 58: `RebuildChecker` |
| The emptying of the outboxes | Seed 5: a node halts |
| The check of the plan id | Seed 2: a node halts |
| The outbox after the scan | Missed, because its graphs fit in one page. `ShardRebuildTest.rebuildCopiesManyPagesWhileTheIntactShardIsWritten` fails |

## What remains

- A majority that is connected for 3 s without hearing of a plan serves as a separate cluster. [No rule can prevent that](abandoned-histories.md).
- Of two independent plans without a majority, the live one stops if its node restarts while the abandoned one runs and has not been fenced.
- A survivor whose disk is restored to a copy from the middle of its rebuild would finish it again in the same epoch.
- Mirrors no longer carry terms. With one replica, a source on a restored disk reuses versions, so it [rewinds its targets](bugs/foreign-version-blocks-mirrors.md).

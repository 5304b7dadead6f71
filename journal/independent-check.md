# Independent check of the promises

The project's own checkers share their authors' assumptions. So a model that wrote none of the checked code tested the
product from outside, over HTTP/JSON and the command line, with a throwaway recorder and checker of its own.

## Method

48 writers, 40 readers and one consumer per shard used random nodes of a `cluster start` cluster, on 600 vertices with
12 hot ones. Each put carried a unique id and an increment. Failed writes were retried with their `request_id`, or
abandoned with a probability of 20%. The graph was rebuilt from the delivered changes, and each answer compared with it.

| Promise | Check |
|---|---|
| P1 | Each acknowledged put and edge delete is in the stream at its shard and version, in real-time order. A refused one is absent |
| P2, P11 | A leader read equals the whole vertex or edge list at a sequence no older than any known to be saved at its start |
| P3 | A follower read equals a saved state, within its `lag_ms`, `max_lag_ms` and bookmark |
| P4 | Sequences are dense across reconnects, all nodes send equal changes, and `before` equals the previous `after` |
| P5, P10 | No write or leader read succeeds with two nodes down, or with only a wiped or restored node and a lagging one |
| P6 | A random old token continues without a gap, or expires; with default retention it never expires |
| P7 | All replicas catch up within 60 s of each fault, and `verify` passes. Sources and live latency were not checked |
| P8 | Both halves of an edge have equal histories, and an acknowledged edge is read from its target |
| P9 | Each id appears once per half, and a repeated request returns `duplicate` with the same results |
| Docs | Conditions, atomicity in a shard, snapshot handover, and no key or value in a log, metric or error |

From `d0ec6e5` on, nodes had three or four event loops, and the check also covered these:

| Feature | Check |
|---|---|
| Reads from any loop | No read of a vertex or its out edges shows a part of a request. A leader read is no older than any earlier read or delivery |
| Cached plans | Traversals vary in label, limit, window, filter and result. Order and `truncated` must be exact |
| Compressed entries | One write in 16 has 9 to 64 mutations, which move the timestamps of edges |
| `SubscribeMany` | Three consumers of all shards, with their own protobuf code, use credit and filters, and cancel and resume inside batches |
| Backlog, snapshots | A second node is killed as soon as the first has restarted. Bits flip in the snapshots of a running node |

The read check is sensitive: 27-53% of the recorded reads fail it if they are dated 500 ms later.

## Runs

Faults: SIGKILL of one, two and all nodes; SIGSTOP of one and two; SIGTERM; loss of all witnesses; wiped and restored
disks; flipped bits in each file type; truncated and deleted files; drain and rebalance during those. The machine was
shared, and the load was about 50-350 acknowledged writes/s including outages. Network cuts and power loss were not tested.

| Build | Cluster | Scenarios | Acknowledged writes | Checked reads | Changes | Violations |
|---|---|--:|--:|--:|--:|---|
| `b86ee15` | default | 14 | 57,390 | 79,699 | 146,156 | findings 1 and 2 |
| `b86ee15` | 16 shards, 128 KiB retention | 10 | 47,150 | 63,982 | 120,496 | none |
| before fixes 1 and 2 | 5 nodes, moves | 5 | 58,972 | 75,500 | 148,503 | none |
| before fixes 1 and 2 | 8 shards, 100 short pauses | 1 | 10,617 | 19,016 | 25,875 | none |
| with all fixes | default | 14 | 76,243 | 100,273 | 192,386 | none |
| `d49c1c6` | default | 8 | 37,554 | 51,711 | 94,887 | none |
| `d49c1c6` | 16 shards, 128 KiB retention | 7 | 46,240 | 59,957 | 116,757 | none |
| `d49c1c6` | 5 nodes, moves | 3 | 25,965 | 36,960 | 64,528 | none |
| `067dd9b` | default, 8-core VM | 8 | 33,264 | 63,165 | 84,406 | none |
| `9e916ee` | default, 8-core VM | 7 | 36,964 | 51,829 | 92,187 | finding 9: a node did not restart, so P7 failed |
| `9e916ee` | as above, ports below the ephemeral range | 8 | 41,338 | 67,686 | 103,518 | none |
| `9e916ee` | as above | 8 | 32,531 | 61,620 | 81,032 | none |
| `65f3798` | as above, with fix 9 | 8 | 36,485 | 62,187 | 91,776 | none |
| `d0ec6e5` | the five clusters of `9e83dc4`, in total | 30 | 127,907 | 300,573 | 808,126 | none |
| `d0ec6e5` | rolling upgrade from `1b9de79` | 1 | 26,564 | 50,957 | 165,329 | finding 10: an old node stopped, so P7 failed |
| `9e83dc4` | 64 shards | 8 | 22,105 | 55,935 | 137,083 | none |
| `9e83dc4` | 8 shards, a checkpoint per 128 KiB | 8 | 26,963 | 63,012 | 169,983 | none |
| `9e83dc4` | as above; `1b9de79` ran first, until all nodes were killed | 5 | 12,163 | 32,815 | 73,683 | none |
| `9e83dc4` | 4 shards, long outages | 6 | 39,858 | 81,898 | 246,895 | none |
| `9e83dc4` | 5 nodes, moves, 1 MiB retention | 3 | 22,805 | 49,967 | 140,182 | none |

Eight membership commands in the runs with moves exited with `UNAVAILABLE` while all five nodes were killed. Two earlier
runs were discarded, because the recorder used a stale pid and so did not kill the intended node.

The interface check sent about 200 boundary and malformed requests, 4,000 randomly altered ones, and about 110 commands.
On AMLSim, the known answers and 1,500 traversals, aggregates, shortest paths and cycle searches equalled a computation
from the CSV file. A backup, restored into another shard count, gave an equal export.

The recorder is too slow to hit a narrow race between threads, so a second check used the Java client. Each request
rewrote all 24 edges of one of 8 vertices with a new generation number. 128 readers required 24 edges of one generation,
and from a leader no older one than any response or delivery had shown. Each node was paused, given leaderships and killed.
On `9e83dc4`, 3,438,265 traversals beside 84,861 writes gave no violation and no error; so did 2,604,525 on `d0ec6e5`.

A data directory of `1b9de79` with 50,000 vertices and 400,000 edges gave an equal export and equal streams in a build
shortly before `e2339da`. Its resume tokens and its backup worked there too.

## Changes after `a5360a3`

Another model, which also wrote none of the code, extended the recorder. It now compares all properties and timestamps,
where it had compared only each write's id.

| Feature | Check |
|---|---|
| List heads, path plans | A fifth of the reads have the form that heads answer. Traversals of two and three hops must equal some combination of the lists' states during the request. A cycle must consist of such edges, and none that existed throughout may be missed |
| Packed entries | Values of several types, removed properties, extreme timestamps, labels of up to 244 bytes and 5,600 property names in one request, read from every replica |
| Deferred outboxes | Two of six nodes are down during writes of 4 KB properties, and three others are then killed in turn |
| Overrides | All shards are overridden on a survivor that missed 5 s of writes. The others return together, or singly and are killed again. All checks apply to later writes |
| Admission | Limits of 2 active and 6 pending requests per loop; 9,796 write attempts got `OVERLOADED` in the last run |
| Upgrade | `a5360a3` runs first, until all nodes are killed or stopped |

The clusters ran on a shared 7-core VM. `45416310` and `0272a4db` have the same server code; the latter ran with a class archive.

| Build | Clusters | Scenarios | Acknowledged writes | Checked reads | Multi-hop and cycle searches | Changes | Violations |
|---|--:|--:|--:|--:|--:|--:|---|
| `bf45895` | 9 | 49 | 168,870 | 432,656 | 43,824 | 1,245,209 | finding 11 |
| `45416310`, `0272a4db` | 10 | 55 | 190,475 | 492,781 | 49,588 | 1,408,901 | none |

Four of the searches had too many combinations and were skipped. Network cuts, power loss, full disks, TLS, consumer groups,
TTLs, import and backup were not tested, and no graph had more than 55,000 vertices.

The Java check now targets list heads: each request adds six edges to one of 8 vertices and deletes six, and opens or closes
a cycle. 256 readers, and at the end 8,256, ran while each node was paused and killed. On `0272a4db`, with caches of 8 KiB and
256 MiB, 5,526,491 traversals and 155,403 cycle searches beside 22,612 writes gave no wrong answer. One answer was flagged
although it was right: an edge of the setup was still among a list's newest twelve. The setup now writes one more generation,
and that run was repeated; the totals include both.

Three builds with a deliberate bug show that the load reaches the new code:

| Bug | Violations in one run |
|---|---|
| A tenth of the removals from the cache are skipped | 21 reads, 49 multi-hop traversals and 1 cycle search |
| A reader does not check that its cache entry was overwritten | 161 answers in the Java check; nodes also stopped |
| A follower drops all deferred entries at each trim | 2 edges whose halves differ |

Reading `OffHeapCache`, `ListHeads`, `ListHeadReader`, `NodeReadHandler` and `LeaderView` found no race. The changes to existing
fault tests and simulator checks through `0272a4db` keep them as strict as before, except for these:

- The simulated file system now makes a rename durable at a sync of either directory. Only `SnapshotRecycler` renames across
  directories, and it needs only the removal of the source.
- One assertion of `QueryLimitsTest` no longer requires that any read times out. Two new tests require each timeout code.

## Changes after `ccd03781`

A third model, which wrote none of the code either, extended both checks.

| Feature | Check |
|---|---|
| Packed keys | The load uses 13 key forms: hexadecimal of both cases and odd length, digits, UUIDs, mixed case, Unicode, and up to 162 bytes. Five more vertices get up to 3,000 changes per list and round, with random keys and three timestamps. Their pages, heads, sums and single edges must equal a model on every node, in UTF-8 order |
| Snapshot format 7 | `ccd03781` runs first, until all nodes are killed. In one run a node is also 8 s behind, and three old snapshots are damaged |
| Overrides | No in half may repeat. In a second run only one shard of a six-node cluster is overridden, and the other shards must have the in half of each surviving put |
| Quiescence | The load pauses until all replicas report quiescence. Then one or two nodes are paused, or one is killed or wiped. After writes through the others, a paused node finds reads and stream requests in its sockets |
| Repair | A node misses up to 14 s of writes with 4 KB properties, and copies them in chunks of 16 KiB. It is killed after each start, or a second node is |
| Busy nodes, batched reads | 600 concurrent reads from the Java client run beside the recorded load, on one or two loops per node |
| Findings 13 to 19 | Each symptom is provoked or searched for in the logs; 2,508 versions of stepwise deletes are compared with the stream |

| Build | Clusters | Scenarios | Acknowledged writes | Checked reads | Multi-hop and cycle searches | Changes | Violations |
|---|--:|--:|--:|--:|--:|--:|---|
| `49a1eafa` | 12 | 71 | 162,133 | 850,738 | 162,115 | 1,344,645 | none; one false report |
| `1826ce69` | 2 | 14 | 39,550 | 180,114 | 30,898 | 343,113 | none |

In the false report, a consumer had only a correct prefix of a shard's stream when the recorder stopped the cluster. The
recorder now waits while consumers advance, and fails after 10 s without progress. When that run was repeated on `1826ce69`,
the consumer with 20 KB of credit advanced throughout, and needed over 60 s, where the recorder had waited for 30 s.

After the override of one shard, `verify` failed, as the documents allow: 202 in halves belonged to lost writes, and the
overridden shard had lost 183. After SIGSTOP of a quiescent node, writes resumed within 1.0 s, and after SIGKILL within 67 ms.
The first follower reads of quiescent groups reported a `lag_ms` of at most 6.

The Java check now also reads from followers, within their `lag_ms` or with a bookmark. On `49a1eafa`, 6,965,374 leader traversals,
4,644,913 follower traversals and 230,481 cycle searches beside 50,761 writes gave no wrong answer and no error.

Two controls show that the load reaches the new code. On `ccd03781`, the override run reports 160 repeated in halves. A build that
logs one in 500 postponed applies logged 19 in a short busy run, and 228 in the Java check; in two runs after an override it logged only 2 and 0.

Network cuts, power loss, full disks (finding 20), TLS, consumer groups, TTLs, import, backup, snapshot formats 1 and 2, a crash
during a conversion, and repeated overrides were not tested. No graph had more than 180,000 vertices.

Reading the changes to Raft, queries, mirrors, repair and the store through `1826ce69` found no race. The changes to existing fault
tests and checkers keep them as strict as before, and those of deletes and overrides are stricter. Three changes affect coverage:

- The simulator draws one more setting, so each seed names a different run than before.
- `RandomizedClusterTest` and the other Raft tests with small options now always run with a quiescence delay of 0.
- The simulator never calls `DeferredTasks.runNextTask`, so a postponed task there always waits for its deadline.

## Changes after `6aa9e70`

A fourth model, which wrote none of the code, wrote a new recorder and checker. Each node ran in its own network namespace.
Cuts dropped packets, or held one direction's bytes in a proxy. Each of 48 writers raised a generation number in two vertices,
two edge lists and an in half. 48 readers per node used two Java clients and plain gRPC, also at once after each
acknowledgement and delivery. A Python client wrote, read and consumed beside them.

| Promise | Check |
|---|---|
| P1, P4, P9 | Three consumers get every generation once and in order, with dense sequences; two groups get all of them. Each counter equals its generation, also after concurrent copies of a request |
| P2, P8 | No hop of a leader read shows an older generation than any acknowledgement, delivery or read before its start. This covers gets, one to three hops, aggregates, path searches, scans, `MultiRead` and deleted vertices |
| P3 | A follower read is within its `lag_ms`, `max_lag_ms` and bookmark |
| P5, P10 | No write or leader read succeeds without a majority, or with only a lagging node and a wiped, restored or stale one |
| P7, P11 | Replicas catch up within 60 s, `verify` passes, and every list is complete |
| Docs | A repeated `request_id` returns the same results, and a reused one is refused in its shard. `latest` skips no later write. Changes continue a snapshot's rows |

Faults: SIGKILL of one, two and all nodes; SIGTERM; single and repeated pauses; slow nodes and links; full, one-way and random
cuts; a cut from the clients; transfers; wiped and restored disks; lost and stale witnesses; drains during those. The clusters had
3 or 5 nodes, 3 or 5 replicas, 4 to 16 shards, and 2 or 4 loops. Loops seldom shared a thread under this load, so two runs delayed
all links, and two used a build that chose a random thread count about every 60 ms.

| Build | Clusters | Scenarios | Acknowledged writes | Leader reads | Follower reads | Multi-hop reads | Changes | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| `c6bb810d` | 7 | 54 | 294,835 | 6,337,890 | 614,039 | 1,821,740 | 3,001,903 | finding 23 |
| `777c8e64`, with leader claims | 5 | 43 | 244,280 | 5,464,647 | 528,310 | 1,570,620 | 2,485,988 | none |
| `0ff87d8f`, without the clean-stop proof | 5 | 29 | 173,729 | 3,316,204 | 326,860 | 952,190 | 1,784,934 | none |
| `4a37147f` | 5 | 40 | 212,895 | 4,581,647 | 444,447 | 1,315,844 | 2,172,007 | none |
| `b311439d`, also with a pause of 90 s | 3 | 13 | 106,541 | 3,025,825 | 281,638 | 869,624 | 1,040,622 | none |

Two further runs of `c6bb810d`, with sequences derived from reading `CleanStops` beside `WitnessCheck`, gave findings 21 and 22.
Since the revert, the clean-stop scenario requires that the shard waits, where it had required progress.

The checker can fail. It reported each of five planted records: two stale reads, an unsent value, and a missing and a repeated
change. A build whose barrier overlooks 1% of the unapplied changes gave 10 violations in one run without faults. A quarter of the leader reads
would fail if they were dated 20 ms later.

A released cluster with TLS and 40,000 edges was upgraded to `c6bb810d` after SIGKILL with one lagging node, and to `0ff87d8f` after
SIGTERM. Its 89,622 rows, 94,059 changes, resume and snapshot tokens, bookmark, request id, group and credentials were intact. A program
from the released manual ran with both clients, except for `Filter.addIn`, which the changelog names.

Power loss, full disks, flipped bits, clock errors, expired tokens (P6), overrides, TTLs, import and backup were not tested.

### Replaced tests

| Test | Verdict |
|---|---|
| `ClusterClockTest`, `ReadConsistencyTest`, `QueryLimitsTest`, `LargeReadOverloadTest`, `PeerTransportTest`, `CookbookIT`, `CheckpointTriggerTest`, `StaleWitnessTest`, `LogDamageTest` | As strict, or stricter |
| `TraversalChecker` | Right: only a search that can run backward may use either half of an edge |
| `RepairIT` | As strict together with `RepairSourceTest`, but the choice of files and sources is now checked only in the simulator |
| `DiskDamage` | The fault was wrong: replayed, seeds 9497 and 17096 damage two of three disks at once. As strict within the fault model |
| The progress timeout after a long pause | The check was wrong to demand progress of a paused process. A cap of 45 s on pauses was weaker. `e2c7a7a3` delays the timeout instead, and is as strict |
| `LinearizabilityChecker` | Stricter, except that a follower response that omits a shard from `shards` has no freshness bound there |
| `LeaderTransferTest` | Weaker: it no longer shows that an operator's transfer bypasses the delay after a restart |
| `SlowNodeTest`, for `SilenceDetectorTest` | Wider, but has no overloaded peer whose gaps grow |
| `PeerSenderTest`, for `SharedBatchesTest` | Weaker: the limit on frames in a large cluster is untested |
| `ClientRoutingTest` | Weaker: the number of batches per node has no upper bound |

## Changes after `4a59bace`

A fifth model, which wrote only fix 24, extended the last recorder. The clusters had 3 to 9 nodes on loopback, and a proxy held,
delayed or reset their links. Two clusters per full pass had 8 or 9 nodes, the size at which frames are paced. One Java client had a rack.

| Feature | Check |
|---|---|
| Cached rows, heads and plans | Each of 12 writers owns a subgraph, so a read after its acknowledgement has one right answer. It replaces and deletes vertices, grows rows past the cached size, and moves and deletes edges, while another task refills the caches. Reads vary in window, limit (2 or 128), vertex filter and direction. Properties, `truncated` and the outcome of path searches must equal a model |
| `aggregates.neighbor_edges` | Counts, sums and maxima per group must equal that model |
| Expiry | A list head and a get must agree on whether an edge has expired; 271 expired in the last pass |
| Backfill, shared history reads | All three disks are wiped in turn. Two new consumers must then get every change from the start |

| Build | Clusters | Scenarios | Acknowledged writes | Leader reads | Follower reads | Reads compared with the model | Changes | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| `25e73041` | 1 | 4 | 17,901 | 293,604 | 29,255 | 13,958 | 176,327 | none |
| `aa56f396`, with fix 24 | 5 | 20 | 87,462 | 1,789,247 | 173,641 | 77,263 | 869,317 | none |
| `f17426fd` | 10 | 39 | 181,307 | 2,995,020 | 296,840 | 161,057 | 1,809,332 | none |

In the last pass, 18 requests that reused an id in another shard were accepted. The documents allow that around a change of leader;
the recorder does not check their bound of 20 ms.

| Deliberate bug | Violations in one run |
|---|--:|
| 1% of the removals of cached rows are skipped | 645 |
| A hop's claims are not confirmed | 151 |
| A cached head ignores the end of a window | 131 |

The upgrade of the last section was repeated to `f17426fd`, after SIGKILL and after SIGTERM, with the same results.

Clusters with RSA, P-256, P-384, P-521 and Ed25519 keys served peers, gRPC and HTTPS on `6aa9e70`. The last two failed on `25e73041`
(finding 24), and all work on `f17426fd`. A peer with another authority's or an expired certificate is refused. So is a dialed peer with a wrong
host name, but it can still join by dialing, as in `6aa9e70`: every holder of a certificate is trusted. The first check of another
authority proved nothing, because the error came from a node that was still starting. The repeat waited, and found the refusals in the logs.

Reading the changes to the caches, claims, probes, frames, history reads and segment copies found no race. Power loss, packet loss, full disks,
flipped bits, clock errors, expired tokens (P6), overrides, import and backup were not tested, and the fault runs had no TLS.

| Changed test | Verdict |
|---|---|
| `ClientRoutingTest`, `LinearizabilityChecker`, `LeaderTransferTest`, `SlowNodeTest`, `PeerSenderTest`, `RaftMessageCodecTest`, `FinBenchIT` | Stricter |
| `SecurityIT`, `CertificatesIT`, `ArchitectureTest`, `FaultInjector`, `HeapWarmUpTest` | As strict |
| `RepairBudgetsTest`, `LeadershipRampTest` | The deleted cases have successors in `BackgroundQueueTest` and `LeaderTransferTest` |
| `LoopBalancerTest` | Its inputs follow the new policy, and a case is added |
| `PeerTransportTest`, `ThreadCountPolicyTest` | They lost only what tested the removed sharing of threads |
| `ConcurrentTraversalTest` | Was weaker: it bounded the messages of rack-local reads only. `1de08ca5` bounds the others too, allowing for their calls to leaders |
| `DiskDamage` | The fault was wrong. In seed 94323, entries 363-367 were on nodes 1 and 2; node 2 returned to index 237, and node 1 was wiped. As strict for one damaged disk. Node 2 did count as current, an exception to P10 that the documents now state |

## Fixed findings

| | Symptom | Cause |
|---|---|---|
| 1 | One flipped bit on one replica expired two-minute-old tokens on all replicas | A log that restarted at its snapshot had logged time 0, so as leader it advanced the retention floor |
| 2 | One follower read in 39,396 was staler than its `lag_ms` | The lag used the time cached at the start of the loop's cycle. Pauses did not reproduce it; a simulated stall within a cycle does |
| 3 | Unread responses were not bounded by bytes | Admission ends with the answer. `SendBudget` now covers unary calls, batches and HTTP |
| 4 | One batch of 200 gets of a 1 MiB vertex ended a node with a 256 MiB heap, even with fix 3 | Replies of reads that finish in one slice were not counted |
| 5 | All 30 concurrent copies of a multi-shard write returned `duplicate: true` | The flag was the OR over shards; now the first mutation's shard decides |
| 6 | `cluster start` of a wiped node hung while its peers were down | It waited for the engine, which needs a peer's cluster map |
| 7 | A flipped bit in the identity file could stop a node's start (found by reading the code) | The file had no checksum |
| 8 | `HEAD /health/live` got 404. Unclear errors for an HTTP port in `--address`, too few addresses in `admin init`, and a deleted node directory | |
| 9 | A restarted node could not bind its peer port, which was in the kernel's ephemeral range | Another node's dial got that port as its source, connected to itself, and took its own hello for the reply. A reply that is not empty now resets the connection |
| 10 | In a rolling upgrade, an old node stopped at a compressed log entry | The peer protocol had kept its version. Now the builds refuse each other, the upgraded node stays unready, and the old majority goes on serving. Such an upgrade must stop all nodes |
| 11 | After an override, 146 in halves appeared twice in the stream, although the documents still promised P9 | A source resends its untrimmed mirrors, and the target could not deduplicate across histories. Mirrors now [carry their term](mirrors.md#repeats-after-an-override) |
| 12 | No simulator seed or process fault test read a list head, and no simulated node was ever busy (found by reading the code) | The workload's traversals had no label or limit, and `isBusy` was constant |
| 13 | `LinkMonitor` warned that a restarted node "answers only through" another | It warned at the first relayed reply, before the direct connections were up. It now waits 5 s |
| 14 | Three `admin transfer-leader` commands on a saturated cluster took 27 s | The command only set a preference, which the balancer's warm-up and saturation checks delayed. The simulator reproduces the warm-up. The command now bypasses both |
| 15 | An HTTP client that half-closed got no response | Netty closed the channel at the end of the input |
| 16 | An oversized body was refused only after it had been read | The refusal waited so that no reset would destroy it. Its bytes now go first, and only the close waits |
| 17 | `delete_vertex` of a vertex with edges, and `delete_edges`, returned version 0 | The outcome is logged before the last step, which now logs the version |
| 18 | A Netty stack trace when a gRPC client dropped its connection | gRPC warns of each response that was still queued. That record is now filtered |
| 19 | A large read that timed out on a silent shard got the final `LIMIT_EXCEEDED` | Any `UNAVAILABLE` after the deadline counted as the request's own fault |
| 20 | With a majority of full disks, leader reads got `NO_QUORUM` | The leader [gave up its role](disk-space.md#reads-when-a-majority-of-disks-is-full) |
| 21 | **Acknowledged writes were lost.** With Q dead, X stopped cleanly and ran on another machine. Then P rebooted, and X returned to its first machine | The clean-stop proof let X vote without Q learning its new witness, and accepted the answer of the recovering P. The proof was reverted before its release |
| 22 | **Acknowledged writes were lost.** X stopped cleanly, missed writes of P and Q, and rebooted. P died, and Q returned to an earlier machine | The proof made X current while it lagged and had forgotten Q's witness. The same revert |
| 23 | A group got nothing from a shard for 59 s while nodes restarted | A member could not leave during an outage, and its session restarted with each metadata leader. Its silence now adds up |
| 24 | P-521 and Ed25519 certificates, which the release accepted, failed in handshakes | Netty's BoringSSL offers no signature scheme for them, and has no option to add one. A node with such a key now uses the JDK's TLS. Peers and the Java client switch to it after a refused handshake, because an authority's key does not tell a node's |

`status` also reported a group's lag as growing for some seconds after its only member had left. It now reads the current members (`GroupStatusTest`).

A wrong guess: the first test of fix 3 saw no refusal, because gRPC's client enlarges its window and buffers responses
that the application has not read. The test now uses a fixed window.

Findings 19 and 20 came from the project's own review. Each test of fixes 11 and 13 to 20 was seen to fail with its fix removed.
Without fix 11, `OverrideChecker` fails 7 of the first 30 override seeds.

After peers began to keep witness generations on disk (`7ae2d12a`), five of the check's clusters ran again, including the one with stale witnesses and
reboots. They had no violation in 78,510 writes and 1,230,980 leader reads.

# Independent check of the promises of 0.4.0

A model that wrote none of the code listed the promises from the requirements and the user docs, recorded real clients under faults, and read the changes since `52da3a6d`.
**It found no lost write and no wrong answer outside the documented exceptions.** It found one leak through a key, and statements in the docs that were wrong or missing.

## Method

Five node processes on one machine held four shards of three replicas. One index node also held replicas, and one was dedicated. Segments, checkpoints and caches were small, so that repairs and rebuilds were frequent.
Clients sent about 200 operations per second over HTTP, gRPC batches and the Python client. A continuous backup and a standby ran throughout.

The recorded streams give each shard's order. Every response must agree with a state between the last change that a client had seen at its start and the first change that was requested after its end.
The checker is a separate Python program, which is not in this repository.

| Run | Commit | Minutes of faults | Process faults | Network faults | Checks | Violations outside the exceptions |
|---|---|--:|--:|--:|--:|--:|
| Two trials | `9d5a7edc` | 10 | 71 | 41 | 2.5M | 0 |
| Main | `d9e65879` | 30 | 205 | 115 | 9.0M | 0 |
| After the last fixes, with drains and rebalancing | `29b0bfb4` | 10 | 75 | 37 | 2.8M | 0 |

The main run's process faults were 64 SIGKILLs of one, two or all nodes, 57 pauses, 29 rolled-back disks, 20 reboots, 19 wiped disks, 9 SIGTERMs and 7 flipped bits. 97 of them included an index node.
The network faults were full, partial and one-way partitions, resets and delays. There were also 400 changes of a preferred leader, and 41 SIGKILLs of the backup and standby commands.
Other jobs kept the load average between 22 and 122 on 32 cores, so the runs say nothing about latency.

### Planted faults

The checker reported each of 36 errors that were planted in a copy of a record, 15 of them for this release's features.
A private build whose index skipped the coverage check of a vertex gave 33 stale reads in 90 s, all marked `answered_by_index`.

## The promises and their checks

The ids are those of [the promises](../../docs/concepts/promises.md), and the counts those of the main run.

| Id | Promise | Checked |
|---|---|---|
| P1, P10 | A saved write survives, also with empty, old and corrupt disks | 265,911 changing mutations are in the log. The final snapshots equal the log, and `verify` passes |
| P2 | A leader read sees every saved write | 131,885 reads |
| P3 | A follower read honors its lag and its bookmark | 87,996 reads, 29,625 of them with a bookmark |
| P4 | Streams, tokens, snapshots and groups have no gap | 11,273 subscriptions with 3.5M changes, 449 snapshots, 4,640 resumptions of a group, 284 fenced acknowledgements |
| P5 | A refused write has no effect | 95,694 mutations |
| P6 | Only tokens beyond the retention expire, with an error | 124 refusals |
| P7 | A lagging replica repairs itself | Every replica converged. The effect on live traffic was not measured |
| P8, P12 | Both halves agree, and a delete of the target covers `wait_for: SOURCE` | 264,395 pairs of halves, 3,568 stepwise deletes, and 16,028 pairs of such a put and a later delete or erasure |
| P9 | A retry takes effect once | 421,164 mutations, 36,584 repeated results |
| P11 | No answer is silently partial | `truncated` in the reads of one step, and 806 paged reads |
| P13 | The schema is enforced, and a refused change has no effect | 263 online changes, 37 of them refused. 200 violating values and 152 refused writes, against the times of the changes |
| P16 | The index answers as the shards do | 73,799 of the above reads had `answered_by_index`. The index nodes' metrics counted at least 78,435 answers to all clients |
| P18 | `if_within` holds, with and without window aggregates | 8,225 applied and 5,463 refused puts |
| P20 | Cypher is exact and atomic, and concurrent `MERGE`s create once | 22,427 reads. 20,669 successful `MERGE`s, 13,558 of them without a key. No write belongs to any of 8,771 client or transient errors |
| P21 | A property index changes no answer | 2,707 lookups with an index and 546 without, while indexes were dropped and built |
| P22 | A restore and a standby are consistent as of their time | 9 restores to random times and one promotion, each compared row by row with the record. Edges with a TTL were left out |
| P25 | Conditions, increments and atomicity in a shard | 35,496 requests with several mutations in a shard, and 43,549 rejections |
| P26 | Only old edges expire, and deletes have their cause | 12,912 expiries and 83,891 other deletes |

### Not checked

- Commits after `29b0bfb4` ran under no faults here.
- P14 (`force-leader`), P15 (import), P17 (rolling upgrade), P23 (attribution and audit) and P24 (Kafka). No other release can share a cluster with this one.
- P19 (overload), the deadlines of erased data in files, full backups, S3, and gaps in an archive.
- Bolt, the Java client, TLS and access tokens. Cypher ran over HTTP, and merged no path through a new node without a key.
- The loss of unsynced writes, full disks and wrong clocks. A reboot only removed the witness.
- Window aggregates on long lists, which this graph rarely had.

## Failures in the record

| Failure | Cause |
|---|---|
| 9 of 3,405 requests that reused a `request_id` on purpose were applied, and 25 in the other runs | The documented exception. At the first use or at an attempt of the reuse, at least two nodes had failed, or one node and the network, or the network was split. Their home shards were not computed |
| `backup --follow` exited once | It was started while all nodes were down. Its supervisor restarted it, and the archive has no gap |

## Findings

| Finding | Result |
|---|---|
| [An erasure shows a hash of the properties of a keyless `MERGE`](../bugs/erasure-shows-hash-of-merged-properties.md) | Documented, not removed |
| A reused id also goes undetected if the outage was at its first use | The exception now says so |
| P13 said that a refused change keeps the former schema, but after `LIMIT_EXCEEDED` the new one is in force | Corrected |
| P17 did not exclude the upgrade to 0.4.0, and P22 ignored that `--until` accepts an unfinished copy | Corrected |
| The list lacked conditions, atomicity, TTLs, bookmarks, snapshots, groups, concurrent `MERGE`s, standbys and full backups | Added |
| The promotion of a standby refuses an unfinished copy of an archive | It works with `--until`, which the steps now name |
| A statement that writes the integer 1 to a `double` property reads 1, and later statements read 1.0 | Left as it is |

The reading covered index checkpoints and pages, the memory limits of indexes, the archive's head, keyless `MERGE`, commits at SIGTERM, the rebooted only voter, credentials, the read calls' formats, and the bounds of `5592228f`.
It missed four bugs in that code, which other testers found (`c1996931`, `b4983ab1`, `658baa49`).

The existing tests that were changed up to `d32ea28c` are as strict as before, with one exception: the simulator's progress timeout can grow from 60 to 120 s where `repair.rate` paces a repair.

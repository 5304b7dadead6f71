# Snapshots that are not in the page cache

## Problem

With page cache for 85% of the snapshots, a cluster served a fifth of its reads and had 29 elections. A page fault blocked its event loop while the kernel read
up to `read_ahead_kb`, here 8 MiB, around the page, and that evicted other pages. A starting replica also read and verified its whole snapshot if one page of it was missing.

## What the kernel costs

A script on one file of 1 GiB, with ext4 on Linux 7.3 and a virtual SSD; two runs.

| Access to uncached data | Elapsed | CPU | Huge pages afterwards |
|---|--:|--:|---|
| A sequential copy through the mapping | 0.56, 0.57 s | 0.14 s | Yes |
| Only its page faults | 0.45, 0.56 s | 0.02 s | Yes |
| `MADV_WILLNEED` in steps of 2 MiB | 0.87, 0.97 s | 0.27 s | No |
| One random page with `MADV_WILLNEED` | 45, 115 µs | 20 to 30 µs | No |

## Options

| Option | Verdict |
|---|---|
| `MADV_RANDOM` on the mappings | Not built. Loops would still block, and Linux ignores the accesses to such a mapping when it selects pages to evict, so streamed segments would displace hot pages even while all snapshots fit |
| Run cold reads on other threads | Not built. They would hold the store's read lock during I/O, and so block the apply |
| A buffer pool with direct I/O | Not built. A restart would lose the cache, and cached reads would pay a lookup |
| **Ask `mincore`, abort the read, load the page in the background and repeat** | Chosen. All reads of a snapshot already pass one function, which verifies them |

The system calls are made only after a major fault of the process, and until 10 s after the last miss. With all data cached, nodes under load had no major fault.
An update cannot be aborted, so writes first make their lookups as an abortable probe.

## Results

`bench payments --nodes 3 --shards 6 --cores 3 --scale 0.008 --scenario low-memory --schema none --consumers 5 --warm-up 20s --duration 36s --set checkpoint.log.size=16MiB
--set query.list_cache.size=4MiB`: 430 MiB of snapshots per node, limited at once for 12 s. Single runs that did not alternate, on a machine whose disk other work shared. No run had a violation.

| Version, cumulative | Cached | Payments/s | Check p50 before, during, ms | Check p99 during, ms | Elections | Loops waiting for the disk after 2 s |
|---|--:|--:|--:|--:|--:|--:|
| Before | 85% | 8,000 | 4, 7,800 | Timeouts | 4 | |
| Reads abort; writes wait for exactly their pages | 60% | 8,000 | 4, 5 | 1,745 | 0 | |
| The same | 60% | 16,000 | 7, 32 | 5,767 | 0 | 19% |
| Writes, mirrors and followers probe first | 60% | 16,000 | 4, 9 | 2,605 | 4 | 3% |
| Faults are noticed in 10 instead of 50 ms, and end a prefetch | 60% | 16,000 | 3, 5 | 1,769 | 0 | |
| The same, while write p99 was 252 ms before the limit | 85% | 16,000 | 4, 45 | 6,783 | 9 | |
| The same, repeated | 85% | 16,000 | 4, 7 | 1,819 | 4 | |

The highest rate in memory was not searched, so these runs give no ratio of rates. A closed loop of 48 HTTP clients with two-hop reads kept 89% of its 2,431 reads/s at 85%, and 95% at 60%, without an election;
its client was probably the limit.

**The onset still stalls for about 2 s**, which is the whole p99 above: afterwards, at 60%, check p99 was 14 to 96 ms per second. Lowering the limit evicts most pages at once, and each node then took 26 to 54 major faults, which filled the
disk's queue. **The target of no election is missed in two of the last three runs.** In the one with nine, other benchmarks and a deletion of several GB used the disk. The
elections were not timed; the next section traces them.

With everything cached, `StoreBenchmark`'s reads took 18.4 and 19.9 µs per payment against 16.8 and 18.0, in simultaneous runs whose unrelated work was 4 to 8% slower too. So the checks cost up to about 1 µs.

## Deferring a follower's apply

A tester sampled the kernel stacks of the nodes, and logged each wait of a loop for pages above 3 ms. In one run, **93% of that time was in applies, and at least 86% in those of followers**. Their pages were requested only one commit earlier.
Such a wait is as long as the disk's queue, and the loop leads other shards, which then send no heartbeat. The first 20 to 30 page faults also read 5 MB each before the node notices the shortage, and block a loop for up to 250 ms.

A follower now acknowledges an entry as before, but applies it once its pages are loaded, or after 2 s, which bounds its memory. In `PageCacheTest`, the loads on a loop fell from 146 to 0.

The command above at 85% and 16,000 payments/s, with 15 s of warm-up and 21 s measured. The versions mostly alternated, on a machine at a load near 100 whose disk other work shared. No run had a violation.

| Version | Check p99 before, during, ms | Loops waiting in applies, ms in all | Elections |
|---|--:|--:|--:|
| Before | 11, 68 | 99 | 0 |
| | 11, 74 | 243 | 0 |
| | 11, 305 | 360 | 0 |
| | 19, 340 | 1,490 | 0 |
| | 68, 3,719 | 408 | 6 |
| Before; timing out before the limit already | 21,900, 23,100 | 17,250 | 5 |
| Deferred | 38, 23 | 19 | 0 |
| | 20, 61 | 156 | 0 |
| | 23, 65 | 211 | 0 |
| | 83, 159 | 202 | 0 |
| | 181, 1,343 | 318 | 0 |
| Deferred; WAL writes later took up to 0.7 s | 15, 424 | 1,720 | 0 |
| Deferred; the machine ran out of memory, and reads took 41 s | Timeouts | 10,000 | 17 |

Two longer runs of the earlier version had no election. The runs are too noisy to show a gain in latency, or in elections.

**The six elections were no election timeouts.** Three groups changed their leaders together 0.3 s after the limit, which is less than `raft.election.timeout`, and again 2.5 s later. That is the pattern of
[a slow node's eviction](peer-health.md) and the return to the preferred leaders, although the run did not record that counter. Just before, one loop had waited 149 ms in `fallocate` for heap under the new limit, and the loops had
14 major faults. Deferring applies prevents neither, so **a sudden shortage can still move leaders**. Suppressing that would also delay the eviction of a node that stays slow.

Applies still wait for entries that arrived before the shortage was noticed, and later for some pages that the probe did not load; those were not traced.

## Opening before the snapshot is read

One node with six snapshots of 2.9 GB in all, on four cores. Seconds from the launch until all replicas are open, alternating, on a busy machine.

| Own log | Page cache | Before | With a preload in the background |
|---|---|--:|--:|
| None | Complete | 1.0, 1.3, 1.1 | 1.1, 1.3, 1.4 |
| | 5% missing | 1.3, 1.2, 1.2 | 1.2, 1.2, 1.0 |
| | Empty | 1.8, 2.1, 1.9 | 1.4, 1.4, 1.3 |
| 453,000 entries | Complete | 4.2, 3.5 | 5.6, 4.1 |
| | 5% missing | 3.8, 4.1 | 4.6, 4.2 |
| | Empty | 5.6, 5.1 | 5.6, 5.0 |

Without a log, opening no longer depends on the snapshot's size. **With a long log it gains nothing here**: this disk reads over 2 GB/s, and applying the log is the limit. The later build was slower with a complete cache in both of those pairs,
which was not traced; it also had unrelated changes.

The preload cannot be left out. A quarter of the writes look up an edge or a vertex, so by arithmetic the 7M payments that a full-size node misses touch a third of its pages, and a random page costs as much CPU as 50 sequential ones.

Wrong guess: that a preload's misses could count like any others. Replicas then applied their logs without prefetching for another 10 s, and opened after 6.0 to 7.1 s, against 5.4 s with a complete cache.
A second mistake was a read-ahead per thread, whose state outlived a simulated run, so that a seed no longer determined it.
A snapshot's cold mode now ends with its preload, and has its own read-ahead.
Since these runs, the preload [verifies the cached chunks too](bugs/preload-skips-read-ahead-chunks.md).

## Not done

Scans for expiry, cascading deletes and window summaries, and a read after 32 aborts, wait on their loop for exactly their pages. The scrub and checkpoints read through the page cache and displace
hot pages. No slow disk was measured, and the benchmark's cgroup v2 path was not run.

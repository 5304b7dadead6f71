# The write's chain

## Problem

A `production` edge waits for three serial rounds: the claim of its request id, its out half and its in half. At 25,000 payments/s on `box` its median was 9.7 ms, against a floor of 1.8 and a target of 3.6.
At 40,000/s its p99 missed the limit while a quarter of the loops' time was idle. [The tables](box-at-full-load.md) have those runs.

The guess was that the chain needs fewer legs. **It needed shorter waits.** An edge has 10 legs between nodes, but it waits 17 times for a loop's poll, 11 times for the end of a cycle, and three times for the WAL.
Cycles and syncs were at least 0.4 ms apart, and about 0.75 ms at 70% utilization.

## Method

A temporary build switched its variant every second, in all processes at once. Runs used `box` at scale 0.005 on an Intel guest with no steal; builds at idle priority shared the index nodes' cores. A figure is the median of two to five seconds,
so a p50 repeats within about 0.5 ms and one stall decides a p99. These runs did not check answers.

## Why the WAL thread was 70% busy at every rate

That share is wall time in `pwrite` and `fdatasync`, not CPU time. In a trace of 1,898 syncs, each call took 160 µs on average (medians 104 and 120), and the thread used 62 µs of CPU time per sync. A frame has 4 to 16 KiB
at these rates, so its time does not depend on the load. The share was a sync's time over the pacing interval, and is 99% without pacing. The disk is no limit of the rate; it adds about 0.5 ms to each round.

## Pacing

Write p50 in ms, with a rack down, before the other changes to the CPU time. The first two columns are one run, and the third another.

| Variant | 25,000/s | 50,000/s | 35,000/s |
|---|--:|--:|--:|
| As in 0.4.0 | 6.5 | 10.6 | 8.4 |
| Only the WAL unpaced | | | 7.8 |
| That, and acknowledgements and replies leave after every poll | | | 6.8 |
| That, and proposals and responses too | | | 6.2 |
| Cycles of 0.2 ms; with syncs 0.4 ms apart | 5.0; 5.0 | 9.7; 9.1 | |
| Cycles of 0.2 ms, and a shard's entries 0.6 ms apart | | | 7.3 |
| Cycles of 0.1 ms; with a timer slack of 5 instead of 50 µs | 4.5; 3.9 | 7.8; 9.1 | 5.1 with that slack |
| The same, with one connection per peer | 4.7 | 11.2 | |
| Loops never sleep | 3.2 | 8.3 | |
| **Loops block until input arrives** | **3.6** | **7.0** | |

The wrong assumption behind the old floor was that unpaced loops saturate. They batch by themselves, because a cycle that has more input takes longer: twice the load takes only 5 to 9 points more of their time.
A loop that never sleeps is no faster than one that blocks, within this noise, and leaves no CPU to the collector and the WAL.

So a busy node is now paced only when it is short of CPU time. The measure is the loops' CPU time plus their wait for a CPU, because on an oversubscribed machine the first stays low.
Cells are write p50 / p99 in ms, and the share of the replica nodes' loops on a CPU.

| Pacing begins at a demand of | 25,000/s | 50,000/s | 50,000/s, a rack down |
|---|---|---|---|
| As in 0.4.0 | 6.4 / 9.7; 50% | 8.1 / 13.4; 60% | 9.1 / 15.8; 62% |
| 64% | 4.1 / 8.5; 59% | 7.0 / 12.7; 64% | 8.2 / 16.8; 65% |
| **72%** | **3.4 / 8.5; 68%** | **5.2 / 11.8; 72%** | **6.0 / 14.1; 71%** |
| 80% | 3.2 / 8.8; 69% | 4.3 / 10.2; 74% | 5.5 / 14.8; 75% |
| Never | 3.1 / 6.6; 70% | 4.3 / 10.4; 75% | 5.0 / 15.2; 75% |
| 72%, and a client's responses 2 ms apart | 3.5 / 7.4; 64% | 5.8 / 11.3; 65% | 7.1 / 15.6; 66% |

72% keeps a node's utilization below the 78% at which it stops hedging and the 85% at which it counts as saturated. With 80%, delivery p99 rose from about 50 to 80 ms, because streams then linger longer.

**The cost is CPU time that was idle**: a third more at 25,000/s, and a sixth more at 50,000/s. A node at half of its capacity now looks nearly as busy as one at its rated load.
Clusters with 7 or more peers keep their cycles and gaps. [Their packets and wake-ups cost more](fleet.md), and this was not measured there.

## What unpaced nodes cost others

All of the above was tuned on `production`. A comparison on [another workload](box-at-full-load.md#short-runs-on-an-amd-guest), the standard variant with replicas on all six nodes, then doubled write p99. These are single runs of 16 s of that at 70,000/s.

| Variant | Write p50 / p99, ms | The generator's send delay, p99 |
|---|---|--:|
| The nodes of `7bafe012` | 9.0 / 25 | 2.0 |
| New nodes with the old pacing | 7.8 / 18 | 2.5 |
| Paced by demand, two runs | 6.7 / 98; 8.1 / 225 | 66; 105 |
| That, and a client's responses 0.7 ms apart, two runs | 5.5 / 55; 7.0 / 131 | 22; 89 |
| **That, and syncs twice their duration apart** | **6.3 / 15** | **2.2** |

The first guess was that the generator's few connections got too many packets. The gap between responses came from it, and its gain is within the noise; it stays because it bounds a client's packets as before.
The cause was the disk: 13,000 syncs a second took 55 to 65% of the one CPU that handles its interrupts, and a thread of the generator was bound to that CPU. With syncs 0.8 ms apart it was 22 to 32%.

| Sync interval over a sync's duration | `production` write p50 at 25,000/s; with a rack down | At 50,000/s; with a rack down |
|--:|---|---|
| 1 | 2.6; 3.1 | 4.2; 5.3 |
| 1.5 | 2.9; 3.6 | 4.4; 5.9 |
| **2** | **3.2; 4.0** | **4.8; 6.2** |

So the rule costs 0.6 to 0.9 ms. A factor of 1.5 was not run on six replica nodes. The comparison on the AMD guest was not repeated with this rule.

## Fewer legs: not built

The stages bound what a protocol change can gain, because none makes a round shorter than the out half's, which already has only two legs and one sync.

| Typical write, ms | Claim | Out half | In half | Most that a shorter claim and in half can save |
|---|--:|--:|--:|--:|
| 40,000/s, before | 3.2 | 2.0 | 3.0 | 2.2 |
| 25,000/s, now | 1.1 | 0.8 | 1.1 | 0.6 |
| 50,000/s with a rack down, now | 1.9 | 1.5 | 2.0 | 0.9 |

| Option | Verdict |
|---|---|
| Followers acknowledge a claim straight to its coordinator; or voters sync it to their WAL | Half of that bound, for new peer messages or a new WAL record |
| The same for the in half | The other half. The target's leader would not yet know that the acknowledged entry is committed, so every leader read and every index round would wait for uncommitted entries |
| The write's own entry stands for a claim that is granted from memory | A new home leader would need every shard, or would [lose ids](bugs/claim-votes-lose-ids.md) |
| The client sends the write to the home shard's leader | It saves one leg of ten, and the source's legs become remote |
| The next frame is written during a sync | Recovery takes a damaged frame before a valid one for corruption |

On 30 machines a leg takes milliseconds, so there the first two would save about a fifth of a write's latency. That is an estimate from the stages.

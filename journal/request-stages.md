# Measuring where a request waits

## Problem

A report must split the typical request and the slowest 1% into their waits, from metrics that are always on.

| Option | Why not |
|---|---|
| A histogram per stage | The slowest 1% of each stage are different requests, so the parts do not add up |
| `profile: true` on a sample of reads | Writes have none, and it changes the response |
| Scraping `/metrics` | The generator would need a second authenticated transport |
| **Sums of stages by latency class** | Chosen |

One request in 31 gets a `StageTimer`; the others pay a null check per stage. Its stages are added to the counters of its latency class, which double from 250 us on.
Counters subtract, so any phase of a run can be cut out of the status samples. A class that straddles a percentile contributes its mean, so the slowest 1% can
include requests half as slow as p99. The deciding shard returns its wait for the in halves in its reply, which costs about 2 bytes. The overhead was not measured.

A loop's time on the disk is sampled at 10 Hz, because Linux counts it only with delay accounting. Receiving counts as computing: Netty runs the handlers inside its poll.

# One background scheduler

## Problem

Five classes paced background work: `ByteBudget`, `SendQueue`, `CheckpointQueue`, `CatchUpQueue` and `HistoryScheduler`. They had four token
buckets with bursts of 0.5, 5, 8 and 20 ms, four queues, and two rules for a rate that grows with a backlog. None knew of the others, so
the scrub ran at its full rate beside a repair and a checkpoint.

## Options

These were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| One bucket for the node, with strict priorities | The bytes are not alike: a repair moves 1 GiB/s, and the scrub 16 MiB/s. A consumer that reads history for hours would starve checkpoints, and the deltas would fill the memory |
| One bucket with weighted shares | Needs the capacity of the disk, which the node does not know, and drops six released settings |
| **One queue class with a rate per use; a busy priority halves the rates below it** | Chosen: every setting keeps its meaning, and nothing starves |

## What changed in behaviour

- The burst is 5 ms everywhere. The catch-up of streams had 0.5 ms, to keep a cycle short. A limit of 0.25 ms of measured time per cycle does that now.
- A receiver's request leaves once the bytes before it are covered, where it used to wait for its own too.
- The bucket counts bytes instead of a due time, so a change of the rate needs no conversion.

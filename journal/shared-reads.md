# Reading a leader's graph from any loop

## Problem

A risk check reads about 21 edge lists. Each was a call to its shard's loop: 37 messages per payment, and three quarters of them
were handed from the loop that received them to another, in both directions. Six nodes were near saturation at 55,000 payments/s,
and collapsed when a rack failed.

## Options

| Option | Verdict |
|---|---|
| Cheaper messages per list, with ownership unchanged | Estimated at 40 µs per check, because both hand-offs stay |
| A read-write lock per shard, and one call per node and hop | Chosen |
| The same with reads from local followers | Estimated 8 µs better, for a round trip before every request and twice the cached data |
| Optimistic reads without a lock | Rejected: the delta holds raw addresses, so a torn read can crash the process |
| Threads by stage (network, writes, reads) | Rejected: a fixed split halves the cores of an import |

Steady runs on `box` at scale 0.005, one each:

| | Calls per shard | Calls per node |
|---|--:|--:|
| Messages per payment | 37.8 | 21.9 |
| At 40,000/s: server CPU per payment, write p99 | 466 µs, 18 ms | |
| At 55,000/s: server CPU per payment, write p99 | overloaded | 301 µs, 16 ms |

The second column also has cycles of 800 instead of 400 µs, reads after the cycle's output, less inlining, and the same loop for a
shard on all of its nodes. These were not measured apart. The lock costs 7 to 12 µs per payment: a third is the owner waiting
for a batch of prefetches, and the rest is the lock's cache line moving between cores.

## The wrong assumption

The first version gave about 3 stale answers per million, which the benchmark's checker reported before it was merged. I looked for a data
race for some time. Widening the checker's window then showed that each answer was only 0.3 to 0.6 ms too old.

Two followers can commit an entry before the leader's own fsync, and the leader applies only what it has synced. It still announced the
commit, so a follower's stream delivered a change that the leader's graph lacked. Calls per shard had waited in that state. Now the
leader announces only what it has applied. With that bug planted again, 64 of 1,000 simulator seeds fail.

## Writer preference, and one owner of the lock

`StampedLock.tryReadLock` succeeds while a writer waits, so overlapping readers could keep the owning loop out. Readers now test a flag first. That makes the read
lock non-reentrant, so a batch of prefetches takes each shard's lock once, and releases its locks before it waits for an update.

The lock used to be taken by the leader's view, so a copied range bypassed it. Putting it in `AppliedState` would have left freezes and installs to remember it too.
`GraphStore.runUpdate` now takes it for every change, and a shared store refuses a mutation outside an update.

`SharedReadRaceTest` failed with each of three planted bugs: an install without the lock, a read during a repair's backlog, and a read of a closed store.
Its first version missed the last one, because it published the new store before it closed the old.

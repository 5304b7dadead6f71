# Mirroring edge halves

## Problem

64 shards have 4,032 ordered pairs. At 100,000 payments/s an average pair carries 25 mirrors/s, so most batches hold
one mirror, and any cost per batch or per pair is a cost per payment. The options were compared by estimate.

| Question | Chosen | Rejected |
|---|---|---|
| Numbering | The out half's sequence, with each batch naming its predecessor | A dense counter per pair: one more log record per batch. The in half already stores the sequence as its version |
| Trims | All together, twice a second | One per acknowledgement: a third log record, and often a third commit, per payment |
| Flow | 16 pipelined batches per pair | Stop-and-wait: simpler, but a busy pair waits for three commits instead of two |
| Outbox memory | A copy of each change | A reference to the entry: one unavailable target would retain whole import batches |

Numbering by sequence had two unplanned uses. The last received version per source says exactly which in halves a
vertex had when its deletion began. And an online check of halves can tell a concurrent write from a mismatch by
reading the half again once the mirrors between the two shards are saved. Comparing sums of hashes, the first idea,
works only when no mirror is in flight.

## Failover

Does resending after a failover delay edges beyond the election? With 3 nodes and 64 shards on an 8-core VM, and under
4,000 writes/s, each node was killed in turn. The slowest vertex write took 136, 154 and 199 ms, and the slowest edge
write 160, 145 and 199 ms. No write failed. So mirrors add at most about 25 ms, and trims stay lazy.

## What the first version missed

It assumed that a shard never loses a saved write, but the operator's override does. Found by reading the code:

- A source whose sequence moved back reuses numbers. The target would skip the new mirrors and acknowledge them.
- A target that lost trimmed mirrors would report a gap forever.
- A mirror without a before-image is inserted without a look-up, which would duplicate a surviving in half.

Batches now carry the history epoch and whether their predecessor was acknowledged, and the target logs a reset.
`MirrorFailureIT` covers both directions.

## Bulk batches

One request of an import sends about 27 mirrors to each of 63 shards. An entry that small pays a zstd frame, Raft messages and
cold per-shard state on three replicas. Larger requests would block a loop for longer, and delaying the proposal of an open entry
would touch the code that assigns log indexes. So the target only delays the calls: they wait for the commit in progress. This was
measured only together with [packed entries](packed-entries.md), so its own gain is unknown. Raft, mirror and socket code fell
from 3.9 to 3.2 µs per edge with both.

## Repeats after an override

The reset made the target accept the survivor's whole outbox again, so the independent check saw 146 in halves twice.

| Option | Verdict |
|---|---|
| The override records the last sequence of the survivor's log, and the target skips what it has up to there | A deposed leader's uncommitted entries reuse sequences that the old history delivered for other edges. Their in halves would be dropped, and a retry acknowledged |
| The same with the survivor's applied sequence | Its unapplied entries were usually committed and delivered, so they would repeat |
| Compare a mirror with the stored in half | A later change or delete of that edge hides the first delivery |
| **Identify a mirror by term and sequence** | Chosen. Raft's log matching makes it exact, for any number of overrides of either shard |

Only the target knows where a term ended in the replaced history, so it keeps the last sequence per term. Both lists are
system values, so no stored format changed; earlier data counts as term 0. The cost is one varint per batch, one entry per
election, and one record per pair of shards after it. After a failover, new mirrors wait one round trip for the resent ones.

What cannot be fixed: a lost write takes its outcome with it, so its retry is a new write, and the target's stream cannot
retract the first attempt's in half.

## The price of two serial commits

An edge takes eight network legs and two syncs in sequence. Sending the mirror before the out half commits would leave six and one. A request that puts
two vertices in two shards has exactly that shape, so it bounds the gain without a prototype. Simulated latency of 5,000 writes on 9 idle nodes, with exponential
delays and a mean sync of 1 ms (p50 / p99 in ms):

| Mean one-way delay | Edge | Two overlapped commits | One commit |
|---|--:|--:|--:|
| 0.05 ms | 2.9 / 11.9 | 1.9 / 10.3 | 1.3 / 6.1 |
| 1 ms | 8.9 / 21.0 | 6.5 / 15.4 | 4.3 / 11.0 |

So at most 26% with a fleet's round trip. It was not built, because the target would hold a tentative in half that neither a read nor a stream may show until the
source confirms it:

- Confirming before the acknowledgement takes the two legs back, and saves only the sync.
- Confirming afterwards makes a read of the target vertex wait for the source shard, to keep P8. A popular merchant always has a tentative edge, so its reads would depend on the slowest node.
- Either way the confirmation is a third log record per edge, which costs CPU.

### The prototype

`137e035d` sends a mirror when the leader proposes its out half, and `824852aa` removes that. It is unsafe, because an out half that does not commit leaves its in half.
Both modes alternated within one run. Write p50 / p99 in ms:

| Cluster | Serial | Overlapped |
|---|--:|--:|
| 30 machines, five windows of 2 s each | 32 / 58 | 23 / 46 |
| Three 2-core nodes on loopback, 17,000 payments/s | 8.7 / 16 | 6.6 / 23 |

Checks and CPU were equal on 30 machines. So a leg is worth up to 4.5 ms there, and even the bound misses the limit of 25 ms at p99. The safe designs were compared by reasoning:

| Design | Legs | Why serial commits stay |
|---|--:|---|
| The target replicates the in half at once, and applies it when the source confirms | 6 | A new leader of the target must ask the source. While the source has no majority, the target's log is blocked, and a shard's failure spreads |
| The target logs a hidden intent, and reads of its vertex wait for the decision | 6 | A hot vertex always has an intent, so its reads wait for the slowest source |
| Followers acknowledge directly to the next shard, which counts the majority | 6 | A commit is revealed before its leader has applied it. Leaders could no longer answer at once ([leader-claims.md](leader-claims.md)) |
| The target shows a committed mirror before its own commit, and its replicas acknowledge to the source | 6 | Needs an overlay in every read path, recovery of such mirrors at each election, and bookmarks without a log index |
| The target answers the client | 7 | Safe for reads. It needs results on another node's stream, helps only the Java client, and sends each response twice, for at most 14% |

# Detecting a reused request id across shards

Claims are committed again since `bugs/reused-request-id-applied.md`, and only the response waits for that since [cheaper-writes.md](cheaper-writes.md).

The independent check found that an id reused with mutations of other shards was applied there: outcomes are per shard.

| Option | Verdict |
|---|---|
| Ask all shards before each write | One call per shard, and two concurrent requests both pass |
| Claim the id in the metadata group | One Raft group would limit all such writes |
| Claim in a home shard, in parallel with the write | The refusal comes after the write is applied |
| Commit a claim in a home shard first | Chosen at first. A third serial commit, and a log entry per write |
| Claim in the home leader's memory, and log it with that shard's next entry | Chosen. One round trip, and under load no entry of its own |

The first three were compared by reasoning. A check that applies nothing needs the round trip, because only the id is common to both requests.
P9 never depended on claims: retries are deduplicated by the deciding shards. The price is that a change of leader loses up to 20 ms of claims, and
such a write counts as unchecked. Each claim also had a 500 ms timer, which the call's own deadline made redundant.

Simulated latency of 5,000 edge writes on 9 idle nodes, with exponential delays and a mean sync of 1 ms (p50 / p99 in ms):

| Mean one-way delay | Generated id | Committed claim | Claim in memory |
|---|--:|--:|--:|
| 0.05 ms | 2.9 / 11.9 | 4.7 / 17.8 | 3.4 / 16.0 |
| 1 ms | 8.9 / 21.0 | 13.6 / 28.6 | 11.0 / 24.3 |

An unavailable home shard must not block other shards, so the claim is skipped after a timeout. That makes a direct
refusal by the home shard wrong: request A is applied without a claim, B claims the id, and A's retry would hear "not
applied". After a conflict the deciding shards are therefore still asked, but only for a remembered outcome.

## The price under load

A temporary build skipped the claims in alternating windows of 110 ms, with `--variant production` at 7,000 payments/s on three 2-core nodes. Claims cost 1.4% of the
CPU (1.384 against 1.365 cores per node), 8% more log entries, and 1.2 ms of the median write on its coordinator (7.3 against 6.1 ms), where a commit takes 2.2 ms.
The round trip stays: without it, a refusal would come after the write is applied.

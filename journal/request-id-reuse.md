# Detecting a reused request id across shards

The independent check found that an id reused with mutations of other shards was applied there: outcomes are per shard.

| Option | Verdict |
|---|---|
| Ask all shards before each write | One call per shard, and two concurrent requests both pass |
| Claim the id in the metadata group | One Raft group would limit all such writes |
| Claim in a home shard, in parallel with the write | The refusal comes after the write is applied |
| Claim in a home shard first | Chosen. One more commit and outcome; generated ids skip it, so the main job pays nothing |

The options were compared by reasoning; the added latency was not measured.

An unavailable home shard must not block other shards, so the claim is skipped after a timeout. That makes a direct
refusal by the home shard wrong: request A is applied without a claim, B claims the id, and A's retry would hear "not
applied". After a conflict the deciding shards are therefore still asked, but only for a remembered outcome.

# Request ids while their home shard has no majority

A caller's `request_id` is claimed in the shard that its hash selects. While that shard had no majority, writes to other shards went on unchecked, and [15 of 30 reused ids were applied](bugs/reused-id-in-an-outage.md).
The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Refuse the write | Exact, but one failed shard of 64 would refuse 1/64 of the correct writes of every other shard, against P5 |
| Refuse it until the home shard has been silent for a minimum time | It covers only brief stalls, and fails the writes with a short timeout at the start of each outage |
| Flag the write in its response | The reuse is still applied |
| Claim in three shards, and wait for two | It triples the claims of every write, to survive one failed shard |
| Ask all shards for an outcome of the id | Each failed shard adds one call per write of the whole cluster, during an outage |
| **Ask the home shard's remaining replicas** | Chosen. One round trip, only for the affected writes |

A shard without a majority usually has a replica left. Its applied claims are committed, so a conflict with one is a final `REQUEST_ID_REUSED`.
It holds a new claim in memory, and passes it to the next leader (`DeferredClaims`). A conflict with a held claim gets `NO_QUORUM` and not a final refusal,
because the lost majority may have committed the other body, and both would then be refused for good.

## What no design can detect

Let request A with id X be saved in shard 1, and let all nodes that took part in A be unreachable. Request B with id X goes to shard 2. The reachable nodes are in the same state as if A had never been sent,
so they treat B like a first use. They either apply it, or refuse every write while some nodes are unreachable, which P5 forbids. More copies of a claim only raise the number of nodes that must fail.

So a reuse is still applied if no reachable replica of the home shard has the first claim: all are down, the remaining one lags or has restarted since it held the claim, or the reuse reaches a new leader on another node before the held claim does.

A second reader (model) accepts the proof where all nodes of the first request are unreachable. The cases of a lagging, restarted or newly elected replica are decisions on cost. The list omits deferral calls that fail or arrive late, eviction at 250,000 claims, and feature level 1.

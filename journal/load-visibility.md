# Seeing and stopping the cause of load

## Problem

Metrics showed that a cluster was busy, but not who or which vertex made it so, and only its own client could end a read. Logs and metrics
may hold no key, and the main job sends 300,000 requests/s, so the answer must come from memory and cost almost nothing.

## Options

The rejected options were compared by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Which reads are listed? | All, in an intrusive list per loop | Only those that outlast a timer: the timer costs more than the list. Only executions on the shards: the load by principal and a low threshold of the log need the others too |
| Where? | Around the engine's handlers | In the server's `ApiCall`, which needs no allocation, but which the simulator does not run |
| When does a cancelled caller hear? | At once; the execution's later answer is dropped | At the execution's next step: a read that waits for a silent shard has none until its timeout |
| Its error | A new code, `CANCELLED`. Clients retry only the codes that they know as transient | `UNAVAILABLE` is retried, and `LIMIT_EXCEEDED` would send its user looking for a limit |
| Hot vertices | 512 samples per list, loop and period. When they are full, half are dropped and the interval doubles | Space-Saving or a count-min sketch hashes every key. A fixed rate sees nothing on a quiet cluster |
| Forgetting a key | Two periods of 10 s | Removing it at its erasure needs a message to every node. Decaying counts never quite forget |

A count of reads hides a hub: 50 sums per second over its million edges are nothing beside 240,000 small reads. So a third list weighs each read by its examined edges.

## Cost

A throwaway loop ran the same stub handler with and without tracking: 512 reads in flight, three principals and 4,096 UUID keys. Times are thread CPU in seven rounds after a warm-up,
with the node's JVM options, at a load average of 60 on 32 cores. Its data stays in the cache, so a node pays somewhat more.

| Work | Cost |
|---|---|
| A read: listing it, its counters and its samples | 56 to 65 ns, and 98 bytes of allocation |
| A write of one edge | 33 to 43 ns |
| `ListReads`, on each loop | 0.15 to 0.35 ms |
| `GetLoad`, on each loop | 1.7 to 8.4 ms, mostly 2 to 3. The first call took 43 ms |

A payment of four reads and one write therefore pays about 0.3 µs, against [a cost](roofline.md) of 185 µs or more. That is below the noise of a cluster, so no cluster was compared.
`GetLoad` delays requests by its duration, so a console should call it only every few seconds.

## Wrong guess

That one call is one read. The first process test cancelled the Java client's runaway, and the next test then cancelled a leftover instead of its own read. It was
the client's hedge, which an otherwise idle client sends for any slow read. The two attempts share no id, so the operator cancels both.

## Left

- A shard's scan that has begun runs until its end or its limits.
- Only start vertices count as read. Counting every hop would touch the inner loops of both read paths.
- The log does not show a read's shape, such as its labels and limits.

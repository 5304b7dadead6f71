# Overload, a cold start under load, and a slow disk

The admission described here was [replaced](admission.md).

Except for one on `box`, all runs have three nodes and the generator on one 8-core VM. None had a violation.

## Retries

Each call backed off by itself, to at most 500 ms. After 10 s of outage at 1,000 payments/s, 50,000 calls therefore sent over
100,000 attempts a second.

| Option | Verdict |
|---|---|
| A token bucket that successes refill | Not built: an import uses `OVERLOADED` as backpressure, and would fail |
| A delay that grows with the number of waiting calls (chosen) | About 2,000 retries a second per client; no effect on a few calls |

A retry that succeeds resumes two others, so the backlog does not wait out its long delays.

## Twice the load

`bench payments --profile box --nodes 3 --shards 16 --consumers 75 --scale 0.005 --scenario steady --warm-up 40s --duration 30s`,
just before 176a54e, single runs:

| Offered payments/s | Elections, suspicions | Failed requests | Edges examined per offered check |
|--:|---|--:|--:|
| 17,000; servers 80% busy | 0, 0 | 0 | 193 |
| 34,000 | 0, 0 | 2.1M, 99.5% `OVERLOADED` | 141 |

So 73% of the offered read work was done. Spread over the 30 s and all 10 s of the timeout, that is at least 18,500 checks' worth a
second. This counts requests: a check fails if one of its four traversals does, and only 3% of the checks met their 50 ms. The
nodes stayed within their 2 GB heaps; other memory was not measured. An earlier build at 14,000 and 30,000/s behaved alike.

On `box` at `1fc6c15`, `--rate 160000 --scenario steady --duration 20s --scale 0.01` is twice the rated load. Warm-up included, 21.0M of
22.4M traversals were answered, which is 94%; 31 answers were beyond the checker's budget. Only 15% of the checks met their 50 ms, which is 24,000 a second.
The generator's five request threads were 93-100% busy, so that figure includes its own queueing. Each node's resident memory went from 5.9 to 6.5 GB
while the graph doubled.

## Power loss of all nodes

32 shards, scale 0.001, 1,000 payments/s, and all three nodes on the same 4 cores. The nodes are killed and their witnesses deleted.

| Build | Restart until no write times out, s |
|---|---|
| 1b9de79 | 41, 44, 40 |
| Paced retries | 32, 31 |
| The same with normal thread priorities | 28 |
| And no batch stream until the replicas are open | 41, while the VM was visibly slower |
| The same with the later read path and start | 28, 24, 27, 25 |

About 5 s pass until the nodes listen, 13 s more until all replicas are open and have leaders, and the rest while
cold code works off the backlog. The gain of refusing streams was not isolated; it halves the loops' CPU during the opening.

## A slow disk

A leader applies only what it has synced, so a disk that takes 400 ms delays every write without ever stalling for the second
that made it step down. A replica now scores the time in which its disk lacks an entry that committed a tick earlier. In the
simulator, leadership leaves such a disk within 3 s and stays away. This was not run on a real slow disk.

The first version used the durable index that the loop had been told of. A saturated loop hears of its syncs late, so overloaded
leaders passed their shards around: about 130 elections in one restart instead of 33. It now reads the WAL thread's own position.

# The schema: where it is enforced, and how it changes online

## Problem

One `"100"` among a card's amounts made every sum of that card and its merchant fail. Types have to be refused at the write, and a
schema has to be added to a live cluster without leaving a violating element, and without making writes depend on the metadata group.

## Where to enforce

| Option | Verdict |
|---|---|
| The coordinator, from its metadata cache | Rejected. It cannot see the result of a merge or an increment, a stale node lets violations through, and it would call the retry of an applied write "not applied" |
| The shard's leader, from its node's cache | Rejected. A failover to a stale node undoes an acknowledged change |
| The shard's leader, from a value in its own log | Chosen. The rules and the writes have one order |

The price is that a request over several shards can be partly applied, as with a failed condition.

Queries are checked by the coordinator, because passing a stale schema cannot make an answer wrong. A refusal is confirmed by the metadata group.
The check walks the encoded request, since cached plans skip decoding and do not contain the start vertex.

## How to change

The first design enforced the old and the new schema together, and then scanned. It is correct, but a mistaken `amount: string` would refuse every
payment until the scan fails, or for as long as one shard is down. So a shard first only *watches*: it applies a violating write and logs that the change must fail.
It holds such writes back only between the end of the scan and the decision. A dry scan before an enforcing one would also have worked, at twice the time.

The metadata leader drives the change, not the command, so nothing is left half done. A later apply replaces a running one; refusing it would have needed a cancel command.

Scanning out halves alone looked sufficient, and is not: a violating in half outlives the correction of its out half while the mirror is in flight. A mirror
can also create a vertex with an undeclared label after its edge is gone. So the install phase drains the outboxes, and the scan reads both halves.

`ApplySchema` was first one long call. The clients have no keepalive, so a dead machine would have hung the command. They now poll with `pending_change`.

## Planted faults

| Fault | Found by |
|---|---|
| Violating writes are not recorded during the scan | 52 of 200 `SCHEMAS` seeds |
| A prepared shard admits violating writes | 42 of 200 |
| The install phase does not wait for mirrors | 0 of 200; `SchemaTest` scripts it |
| The scan skips in halves | 0 of 200; `SchemaTest` scripts it |
| A refusal of a query is not confirmed | `SchemaTest`, but only after a correction: its first version let the node catch up, and passed |

## Cost

`SchemaBenchmark`: the leader's CPU time to evaluate a new edge with three properties. Four alternating runs, each the median of 60 rounds, on a
32-core Xeon with a load average above 30. Differences below 300 ns are within the noise of single runs.

| Case | ns per write |
|---|---|
| The evaluator before the schema existed | 1,472; 1,502; 1,712; 1,375 |
| No schema | 1,753; 1,333; 1,592; 1,393 |
| Typed | 1,927; 1,837; 1,835; 1,857 |
| Strict | 1,881; 1,987; 1,865; 2,093 |
| An integer converted to a declared double | 3,848; 4,380; 3,677; 3,736 |

So enforcement adds about 0.4 µs, against the 150 µs or more that a write costs a cluster. Without a schema, a write tests three fields and a query reads one
reference. The conversion decodes the properties, and was left simple. The strict check of a two-step traversal takes 205 to 262 ns. No end-to-end
throughput was compared, because the effect is far below that machine's noise.

Three nodes with 12 shards and 3M edges: `schema apply --rescan` took 5.5, 4.7 and 4.8 s at the default rate, and a refused schema 1.8 s. `schema show` also took 1.8 s there, mostly to start.

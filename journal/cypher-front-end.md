# Cypher's front end

Analysts need a query language, and Bolt and the native operators come later. The front end therefore had to fix three things that are costly
to change afterwards: the threading model, the interface to the graph, and how subqueries are batched. [The manual page](../docs/internals/cypher.md)
describes the result. Everything here ran on an in-memory graph, on a shared machine with a load average of 7 to 39 on 32 cores, so times are CPU times and noisy.

## Threads

| Option | For | Against |
|---|---|---|
| Resumable operators on the event loops | No handoff | A runaway can sit inside one expression, such as a regular expression, nested comprehensions or a sort. Each would have to be resumable, and compiling (0.2 ms warm, 240 ms for the first statement) needs another thread anyway. Not built |
| Blocking code on a pool of platform threads | Simple | 27 to 38 µs of handoffs per statement |
| Blocking code on a virtual thread per statement | Simple; backpressure for `PULL` is a blocked consumer | 10 to 11 µs of handoffs with 64 statements in flight, but 55 to 74 µs with one |

The handoffs were measured alone, three times: one thread starts a task, answers two blocking calls from it, and learns of its end. The module is
blocking code that starts no thread, and is meant for virtual threads. They are not preempted, so `Budget` calls a hook every millisecond in which the
owner can yield. The simulator can call the module on its own thread if its `Graph` runs the simulation until the answer arrives; that is untried.

## Batching subqueries

"The newest N edges per hop" is a `CALL` per hop. Running it once per row would make the benchmark's two hops 11 round trips. Each row instead
carries the index of its outer row, and all operators keep those indexes in order. Sorts, limits and aggregates then only reset when the index
changes, and `OPTIONAL MATCH` streams. The two hops are 2 calls. The price is in `TrailSearch`, which must queue a finished path behind earlier unfinished ones.

`expand` is paged although the native API pages only one start vertex. Otherwise counting a hub's edges would have to fit the memory budget.

## CPU of the benchmark's check

Four statements, one per traversal and without the cycle search, ran on a stub that always returns full limits of at most 20 edges: 255 edges in 6 calls, and 221 records.
The times include the stub and the cache lookup, and are from three alternating runs.

| Version | µs per check |
|---|---|
| First | 258, 198, 195 |
| Edges without properties if only the key and the timestamp are used | 215, 174, 165 |
| Also no list per grouping key or sort key, and no second size estimate of returned edges | 145, 113, 146 |

Estimating sizes for the memory budget was the largest part of the first profile; the last one is flat. A whole native payment, with its write,
costs about 185 µs ([roofline](roofline.md)), so **the target of twice the native check is not shown, and is at risk** once Bolt and about 40 µs of handoffs are added.
The next step would be to run a chain of limited hops that ends in `DISTINCT` as one native traversal, which builds no rows.

## What went wrong

- The TCK found one error in the first complete version: the kind of an error in `ORDER BY`. The other 214 failures follow from the data mapping and from missing procedures.
- Comparing random queries before and after a commit found that a lookup without a read returned a vertex that the transaction had deleted. That test also
  detects three seeded defects: no second read of ties, an inequality with a boolean pushed down, and a time order not mirrored in a reversed search.
- `x IN list` counted as one step, so a statement ran for 84 s past its timeout. An operation on a list or a map now always reads the clock.
- Checking each new value alone against the memory limit let nested comprehensions and `UNWIND`s each hold a full-size list. Intermediate values are now charged together.
- A `MATCH` of 4,000 node patterns was still being planned after more than a minute, although its plan would have been refused. Patterns and predicates per `MATCH` now have limits.
  The slowest refusals found take about 1 s of CPU, in statements near the length limit.
- Counting brackets does not bound the parser's recursion, because `CASE` nests without them and is also a valid name. The parser counts its rule depth and
  its prediction steps instead. ANTLR's static prediction cache has no bound either, so the module has its own and drops it when it is full.
- A shortest cycle first enumerated trails, which is exponential when there is none. A directed one now uses the breadth-first search.
- 558,000 mutated TCK statements raised no exception other than `CypherException`. In the second run, none of the 32,096 that ran gave different results with pushdown on and off;
  the first run's differences came from the script, which sorted rows by their random keys.

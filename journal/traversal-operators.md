# Operators for risk checks

Only 5 of LDBC FinBench's 18 reads fit one request. The reads were taken from the query cards of `ldbc/ldbc_finbench_docs`, in
several revisions, and `FinBenchIT` checks them.

| Need | Options | Chosen, and why |
|---|---|---|
| Hop ranges with time order | Rows of paths, as in Cypher; or one state per end, start and length | States. Paths are exponential, and only one read returns them |
| Order, top-k and filters on results | Keys and comparators for each kind of result; or JSON paths over the encoded element | Paths: one implementation, and no second vocabulary. It decodes each element, which only these requests pay for |
| Patterns with a branch | A pattern language; or a count of the neighbor's edges | `neighbor_edges`. It serves complex read 12, and reuses the rounds of `vertex_filter` |
| Aggregates of two edge sets in one row (complex reads 4 and 6) | A join between the reads of a `MultiRead`; aggregates of the step before the last; or aggregates of each neighbor's own edges | The last, `aggregates.neighbor_edges`. A join makes independent reads depend on each other. The step before the last is ambiguous after a hop range, and its edges would have to be kept. The chosen one works like `vertex_sum` for every group key, and the shards send one partial aggregate per neighbor |
| An amount relative to the upstream | Compare with the previous edge; or with the vertex's inflow | The inflow. The first revision that was opened meant the previous edge, which would have needed a Pareto set per vertex; a later one does not |
| Empty `in` and `or` | Refuse them in JSON; refuse mixed conditions; or wrap the lists in messages | Messages. Protobuf encodes an empty list as nothing, so only they fix gRPC. The price is an upgrade step |
| Exact sums | Compensated summation; Shewchuk's partials; `BigDecimal`; fixed point | Fixed point, with `BigDecimal` for extreme exponents. Compensation still depends on the order, and the others allocate per group |

## What is left to the client

- Ratios (simple read 3, complex reads 7 to 10) and the subtraction of one hop (complex read 1).
- `limit` keeps the newest edges. FinBench's other truncation orders are not supported.

Reads 4 and 6 were first written as two reads of one `MultiRead`. The client then had to pair the groups, and the server could not
break ties by read 4's second sort key. The test missed that, because random amounts never tie; its graph now has tied cycles.

## A falling order with a limit

With a rising order, the newest edges after the earliest arrival include those after every later one. With a falling order that is false:
each arrival has its own newest edges. Exact results would need one expansion per arrival and no pruning, which is exponential. A vertex is
therefore expanded for its latest arrival only. A response without `truncated` is exact either way.

# Operators for risk checks

Only 5 of LDBC FinBench's 18 reads fit one request. The reads were taken from the query cards of `ldbc/ldbc_finbench_docs`, in
several revisions, and `FinBenchIT` checks them.

| Need | Options | Chosen, and why |
|---|---|---|
| Hop ranges with time order | Rows of paths, as in Cypher; or one state per end, start and length | States. Paths are exponential, and only one read returns them |
| Order, top-k and filters on results | Keys and comparators for each kind of result; or JSON paths over the encoded element | Paths: one implementation, and no second vocabulary. It decodes each element, which only these requests pay for |
| Patterns with a branch | A pattern language; or a count of the neighbor's edges | `neighbor_edges`. It serves complex reads 4, 6 and 12, and reuses the rounds of `vertex_filter` |
| An amount relative to the upstream | Compare with the previous edge; or with the vertex's inflow | The inflow. The first revision that was opened meant the previous edge, which would have needed a Pareto set per vertex; a later one does not |
| Empty `in` and `or` | Refuse them in JSON; refuse mixed conditions; or wrap the lists in messages | Messages. Protobuf encodes an empty list as nothing, so only they fix gRPC. The price is an upgrade step |
| Exact sums | Compensated summation; Shewchuk's partials; `BigDecimal`; fixed point | Fixed point, with `BigDecimal` for extreme exponents. Compensation still depends on the order, and the others allocate per group |

## What is left to the client

- Complex reads 4 and 6 return aggregates of two edge sets per account. They are two reads of one `MultiRead`, and the client pairs
  their groups by key. The second sort key of read 4 is in the other read, so the server cannot break ties by it.
- `limit` keeps the newest edges. FinBench's other truncation orders are not supported.

## A falling order with a limit

With a rising order, the newest edges after the earliest arrival include those after every later one. With a falling order that is false:
each arrival has its own newest edges. Exact results would need one expansion per arrival and no pruning, which is exponential. A vertex is
therefore expanded for its latest arrival only. A response without `truncated` is exact either way.

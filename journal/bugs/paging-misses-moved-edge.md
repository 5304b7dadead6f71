# Paging misses or repeats an edge whose timestamp changes (open)

- Found by: documentation reviewer (model).
- Showed as: An edge that moves across the position of a page token is on no page, or on two.
- Cause: A token is a position in timestamp order.
- Fix: None. Pages promise edge order, a constant cost and tokens that never expire. To return a moved edge once, a later page needs its position at the first page: either the shard keeps old positions without a time limit, or the token lists the returned edges. Skipping versions above the first page's would stop the repeats, but lose every edge that is merely updated.
- Test: `ChangingEdgeQueryTest`, as an expected failure.

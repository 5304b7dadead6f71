# A cycle search used one edge twice

- Found by: independent query tester (model).
- Showed as: `FOUND` in a graph with one edge, while that edge got new timestamps.
- Cause: `PathSearch` assumed that a strict time order excludes the return over the first edge, but two hops read its halves at different instants.
- Fix: Every `BOTH` cycle compares the identity of its first two edges. Pruning stays: it can hide only a ring with an edge that changed during the search.
- Test: `ChangingEdgeQueryTest`.

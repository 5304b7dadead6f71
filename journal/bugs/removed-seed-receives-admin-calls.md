# Admin calls went to a seed that had left the cluster

- Found by: independent history tester (model).
- Showed as: `NO_QUORUM` for `set_edge_ttl`, and a status without leaders, on a healthy cluster.
- Cause: The clients ignored the older map of such a seed, but still counted it as responsive.
- Fix: Its answer counts as a failure, so the search asks the next node.
- Test: `ClientRoutingTest.olderMapOfASeedThatHasLeftTheClusterIsIgnored` and `test_routing.py`.

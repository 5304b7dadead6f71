# Clients moved to another cluster that answered at a member's address

- Found by: independent tester (model).
- How it showed: After an address was reused, or `add-node` named a foreign node, 3,737 of 4,123 acknowledged writes were in the other cluster.
- Cause: No request named its cluster, and clients adopted any routing table.
- Fix: Clients bind to the first `cluster_id` and send it as `raftgraph-cluster-id`; other nodes answer `UNAVAILABLE`.
  `add-node` and `replace-node` check the node's cluster id and name.
- Test: `test_write_outcomes.py`, `ClientRetryTest.callsNameTheClusterOfTheFirstRoutingTable`.
- Cost: A client must be created again after its cluster is replaced, as by a restore. HTTP and plain gRPC clients must send the header themselves.

# Consumers stalled after all their nodes were replaced

- Found by: independent client tester (model).
- Showed as: 13 of 18 connected consumers retried three dead addresses without end, while the cluster was healthy.
- Cause: A consumer fetched the routing table only after two failures in a row, and each single failover succeeded.
- Fix: Java and Python consumers fetch it every 3 s.
- Test: `ConsumerGroupIT.consumerRefreshesTheRoutingTableWithoutAFailure`, and its counterpart in `test_liveness.py`.
- Cost: One small request per consumer every 3 s.

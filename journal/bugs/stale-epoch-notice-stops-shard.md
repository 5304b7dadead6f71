# A node that had missed a second override stopped the recovered shard

- Found by: independent override tester (model).
- Showed as: The first survivor (epoch 3) was wiped, and a second override (epoch 1) ran while the only node that knew of the first was paused.
  When that node resumed, all replicas stopped, and no write succeeded for 60 s.
- Cause: A relayed notice of any higher epoch counted as a later history. Between overrides that did not know each other, the order is that of the node ids.
- Fix: An override takes its epoch from the next generation of 128 after the last that it knows, so two epochs of one generation are
  concurrent. A notice of a concurrent epoch stops no replica, and the live leader answers it with a correction of the sender's routing.
  A replica that holds the other history still decides the matter by its Raft messages. A shard allows 255 overrides.
- Limit: If the second override missed two or more, the notice has a higher generation and stops the shard until another `force-leader`, which loses nothing on the last leader.
  Compare "A1, A2, then B, and A's disk is wiped" with "B, then A1, A2 while B's replicas are stopped, and A is down for now". B's replicas and the notice
  are the same. B should serve in the first. In the second it must stop, or its new writes are lost when A returns (P1). So it stops in both.
- Test: `ConcurrentOverrideTest`, with an expected failure for the limit and a test of its remedy.
- `routing_version` falls when a node switches to the lower of two concurrent epochs. A number that is comparable between nodes depends only on the routing,
  and nodes can switch in either direction, so it cannot rise both ways. Both clients fetch the routing at any change, and accept a lower version after 2 s.

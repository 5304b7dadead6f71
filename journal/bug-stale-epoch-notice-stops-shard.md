# A node that had missed a second override stopped the recovered shard

- Found by: independent override tester (model).
- Showed as: The first survivor (epoch 3) was wiped, and a second override (epoch 1) ran while the only node that knew of the first was paused.
  When that node resumed, all replicas stopped, and no write succeeded for 60 s.
- Cause: A relayed notice of any higher epoch counted as a later history. Between overrides that did not know each other, the order is that of the node ids.
- Fix: An override takes its epoch from the next generation of 128 after the last that it knows, so two epochs of one generation are
  concurrent. A notice of a concurrent epoch stops no replica, and the live leader answers it with a correction of the sender's routing.
  A replica that holds the other history still decides the matter by its Raft messages. A shard allows 255 overrides.
- Limit: If the second override missed two or more, the notice has a higher generation and stops the shard until another `force-leader`.
- Test: `ConcurrentOverrideTest`.

# A blocked member that echoed generations regained its shards

- Found by: independent tester of known limits (model).
- Showed as: It stalled a shard 4 or 5 times in 40 s.
- Cause: The coordinator took `applied_generation` as proof that the handler had returned.
- Fix: After a removal by the processing timeout, a member gets no shard for 10 such timeouts, unless it is alone or sets `waits_for_handler`, as both clients do. The removal also runs only on the leader that sampled the group, so a paused node cannot send it late.
- Test: `GroupStatusTest.stalledMemberThatEchoesGenerationsRejoinsOnlyWhenItIsAlone`.
- Cost: A client of 0.2.0 rejoins later. A new metadata leader forgets the delay.

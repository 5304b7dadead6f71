# The survivors of two independent plans both served after a simultaneous start

- Found by: developer (model), with a script on real processes, in 1 of 5 runs.
- Showed as: Two nodes that had each run `force-leader` alone were started together. Neither was fenced, and each served its own history.
- Cause: The younger process stops. A notice reports its sender's age at the time of sending, so each node took itself for the older one, and stored that decision.
- Fix: A node must be older by 2 s to go on. Nodes that start together may both stop, which loses nothing.
- Second fix: Notices that were over 2 s late, or a partition of over 30 s, still left both serving. A notice now names the plans that its sender ignores, and a node without a majority stops if its own is one of them. That needs no clock.
- Third fix: After a long partition, the order of the notices decided which side stopped. Now the earlier plan does, by the times in the two plans, which both sides see alike.
- Cost: After late notices either side may stop, or both. A side that has just restarted stops even if its plan is the later one.
- Test: `FenceTest.nodesOfTwoIndependentPlansThatStartTogetherDoNotBothServe`, `FenceEvidenceTest.independentPlansDoNotBothServeAfterLateNotices`, `earlierOfTwoIndependentPlansStopsAfterALongPartition`.

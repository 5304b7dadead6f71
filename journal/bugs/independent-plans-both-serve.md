# The survivors of two independent plans both served after a simultaneous start

- Found by: developer (model), with a script on real processes, in 1 of 5 runs.
- Showed as: Two nodes that had each run `force-leader` alone were started together. Neither was fenced, and each served its own history.
- Cause: The younger process stops. A notice reports its sender's age at the time of sending, so each node took itself for the older one, and stored that decision.
- Fix: A node must be older by 2 s to go on. Nodes that start together may both stop, which loses nothing.
- Limit: Notices that are delayed by more than 2 s can still leave both serving. `status` then reports a critical problem on each.
- Test: `FenceTest.nodesOfTwoIndependentPlansThatStartTogetherDoNotBothServe`.

# A subscription with a start position did not fence

- Found by: independent stream tester (model).
- Showed as: The removed member kept its stream, and the new owner's acknowledgements got `FENCED`.
- Cause: Only a subscription without a start field claimed the shard.
- Fix: Every subscription with `group` claims, unless a replica already stores its epoch. An unconditional claim would make each reconnect depend on the metadata group.
- Test: `GroupRaceTest.subscriptionWithAStartFieldFencesTheFormerOwner`.
- Cost: One more call to a replica when a member reconnects.

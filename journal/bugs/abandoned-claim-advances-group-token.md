# An abandoned subscription moved a group's token

- Found by: independent stream tester (model).
- Showed as: After a pause of one node, a `SNAPSHOT` group got a second snapshot and missed deletes.
- Cause: The first position was saved as an acknowledgement. The paused node held a reply that said "no token", and its later token won.
- Fix: `INITIALIZE` stores a token only if the position has none. The subscription starts from the stored one.
- Test: `GroupRaceTest.abandonedFirstSubscriptionDoesNotMoveTheToken`.
- Cost: None.

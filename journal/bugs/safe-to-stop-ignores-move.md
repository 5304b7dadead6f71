# `safe-to-stop` ignored the destination of a move

- Found by: developer (model), with the simulator.
- Shown by: it passed for a voter and the learner that was about to replace another voter. With one replica, it passed for the next holder of a shard.
- Cause: it counted the voters of that moment.
- Fix: a replica that is moving to a stopped node does not count.
- Test: `SafeToStopTest.destinationOfAMoveCountsAsTheVoterThatItReplaces`.
- Limits: the check reserves nothing, so a move that starts after it is not considered.

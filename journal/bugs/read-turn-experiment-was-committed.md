# An experiment with the turns of reads was committed

- Found by: an independent tester (model), by reading dc2c8c93. It was never released.
- Showed as: under overload, waiting reads got six turns for each write instead of the documented three.
- Cause: the worktrees of a repository share one `git stash`, so an unrelated commit included the experiment. Overload timings from dc2c8c93 until 8dccf7a9 ran with it.
- Fix: three turns again.
- Test: `LiveLaneTest.overloadedLaneStartsTheHighestRanksOfReadsAndWritesAndSomeRetries`, which failed with six.

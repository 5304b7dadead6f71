# A late acknowledgement of an earlier bootstrap's row skipped rows of the next

- Found by: independent tester of fixes (model).
- Showed as: An HTTP member began a second snapshot in one epoch, and a resume had 2 of 100 vertices. The Java and Python clients do that only after the first has expired.
  The reverse needed no delay: after a finished snapshot, the acknowledgements of a second counted as older ones, and a resume had 0 of 100.
- Cause: `GroupPositions` could not order two bootstraps by their pins.
- Fix: A pin keeps the first version of its system value, and a position the highest such version that its epoch has acknowledged. A token of an older pin is ignored,
  unless it begins its snapshot. A token of a newer pin replaces the position. Only the leader decides; the log holds the result.
- Rejected: A comparison with the stored token's pin alone. A late `snapshot_begin` would then admit the late row after it.
- Test: `StreamPinTest.lateRowTokenOfAnEarlierBootstrapIsIgnored`, `repeatedAcknowledgementsOfAnEarlierBootstrapSkipNoRows` and `newBootstrapReplacesTheTokenOfAMemberThatHadCaughtUp`.
  On three processes both resumes had 100 of 100, the first after a restart of all nodes.
- Cost: Snapshot pin format 3 and group position format 2. The earlier formats are still read.
- Not covered: [Tokens without an existing pin](late-unpinned-acknowledgement-replaces-new-snapshot.md).

# A late acknowledgement of an earlier bootstrap's row skips rows of the next (open)

- Found by: independent tester of fixes (model).
- Showed as: An HTTP member began a second snapshot in one epoch, and a resume had 2 of 100 vertices. The Java and Python clients do that only after the first has expired.
- Cause: `GroupPositions` cannot order two bootstraps by their pins.
- Fix: None attempted. Untried: store the creation order of pins.
- Test: `StreamPinTest.lateRowTokenOfAnEarlierBootstrapIsIgnored`, as an expected failure.

# The lost nodes could not be replaced after an override

- Found by: independent membership tester (model).
- Showed as: The first move never ended, so the second never started.
- Cause: A move waited until all target nodes voted, including the other dead learner.
- Fix: A move that swaps one member for another needs only its destination, since the number of voters does not fall.
- Test: `MoveFailureTest`.

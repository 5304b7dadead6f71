# A `MERGE` whose properties read its own nodes could conflict on every attempt

- Found by: an independent tester (model), by reading the code. It was in no release.
- Showed as: `MERGE (a:m {x: 1})-[:e]->(:m {x: coalesce(a.x, 9)})` always failed with a transient error once a former match had `x = 9`.
- Cause: `MergeKeys` evaluates the properties while `a` is still null. It took the former match for a pattern that another transaction had just created.
- Fix: Such a pattern never counts as found.
- Test: `ConcurrentWriteTest.mergeWithAPropertyOfAnEarlierElementIgnoresAChangedMatch`.

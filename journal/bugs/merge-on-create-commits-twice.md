# Two `MERGE`s of one vertex both commit their `ON CREATE`

- Found by: an independent tester (model).
- Showed as: an account got its welcome bonus twice.
- Cause: a merged vertex that ended without properties was left to the put of its edge, which has no condition on it.
- Fix: the vertex gets its own put if it ever had a property, if its `MERGE` has an action, or if it is the only source of the written edges.
- Test: `LostUpdateTest.twoRunsHaveASerialResult`.
- Cost: a target with such an action decides a part of the commit, which is then not atomic.

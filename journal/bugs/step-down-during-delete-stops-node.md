# A leader that stepped down during a delete stopped its node

- Found by: the simulator (seed 80), and an independent erasure tester (model). No release had it.
- Showed as: `NullPointerException: the replica does not lead`.
- Cause: Since the fix of erasures across overrides, a probe reads the evaluator. An aborted waiter started one just before its queue closed.
- Fix: `DeletionQueue` counts as closed as soon as leadership has ended.
- Test: `SimulationTest`.

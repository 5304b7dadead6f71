# A leader discards the locks of `MERGE`

- Found by: an independent tester (model), on the development branch. No release has it.
- Showed as: a lone client's path `MERGE` ended with `PARTIALLY_APPLIED`, and its repeat created a second node.
- Cause: two fixes met. The locks belonged to `MutationEvaluator`, which a leader had just begun to replace in order to release large buffers.
- Fix: `Evaluator` owns the locks.
- Test: `ConcurrentWriteTest.lockOutlastsALargeWriteInItsShard`.
- Cost: none.

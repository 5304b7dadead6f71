# An erasure deleted edges that were added after it began

- Found by: independent deletion tester (model).
- Showed as: 679 of 680 new edges were gone. Their shard had missed the first second of the erasure.
- Cause: The fix of `erasure-skips-edge-after-outage.md` gave such a shard no version bound for the whole erasure.
- Fix: `ErasureBounds` logs the bound as soon as the shard answers. Edges that it acknowledges before that are still erased; they are concurrent with the erasure, and the vertex's shard cannot tell them from earlier ones.
- Test: `ErasureCoverageTest`.

# A resumed import skipped one of several equal edges

- Found by: independent import tester (model).
- Showed as: an import lowered the timestamps of 1,000 pairs of equal edges of release 0.1.0, was killed and was resumed. It exited with 0, but never wrote about 770 edges.
- Cause: equal rows took positional keys in snapshot order, which depends on the timestamps that the first run had changed.
- Fix: `DerivedKeys.sortPositionalKeys` orders them by row index.
- Same mistake: `StoredEdgeMatcher` lists changed candidates in timestamp order. An import that chooses among several now saves no row count.
- Limit: a run that the importer of 0.2.0 began used the snapshot order, so resuming it may still skip such an edge. Repeating the import writes it.
- Test: `DerivedKeysTest` and `StoredDataImportIT.resumedImportWritesEachOfSeveralEqualCandidates`.
- Cost: the keys of one group of equal rows are sorted on the heap. In the second case a resumed import sends all rows again.

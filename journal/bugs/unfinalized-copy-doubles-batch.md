# Before `admin finalize`, a batch that an export had brought was doubled

- Found by: independent tester (model).
- Shown by: 4 edges for 2 rows, after an export from feature level 2 was imported at level 1 and the batch was repeated.
- Cause: the search for another cluster's keys needs level 2, and was skipped below it.
- Fix: below level 2, the import looks for those keys among the edges of its sources.
- Test: `ReleasedDataIT.killedClusterRestartsWithAllOfItsState`.
- Cost: until `admin finalize`, a keyless import into a label with edges makes one more pass, and reads the edges of each source once (not measured).

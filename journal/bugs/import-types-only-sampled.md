# Stored types were only sampled

- Found by: earlier work on the importer (model), as a documented limit.
- Shown by: a property that only old edges or few vertices had was stored with a second type.
- Cause: the search stopped after 256 pages, 10,000 vertices or 100 edges of a vertex.
- Fix: it filters for the missing properties and runs until each is found.
- Second fix: it still missed edges from other source labels, edges beyond the work budget of a read, and edges behind 100 that had another of the properties. It now ends with a scan of all labels (`all_labels`), pages through a list without the filter if the budget is exceeded, and reads a source again after a match. None of these pins a snapshot or needs another role.
- Test: `StoredDataImportIT.typeOfAPropertyThatOnlyAnOldEdgeHasIsFound`, `typeOfAnEdgeFromAnotherSourceLabelIsFound`, `typeBeyondTheWorkBudgetOfAReadIsFound` and `typeBehindTheEdgesOfOtherPropertiesIsFound`.
- Cost: a new edge property costs one read per vertex, unless `--type` names it. Before the second fix, one run on a busy machine with 3 nodes and 1M rows among 200,000 vertices took 26.1 s, against 9.4 s with `--type`.
- Cost of the complete search: with 1M vertices on 3 nodes (6 shards, 3 processors per JVM), an import of one edge with a new property took 141.8 s. It took 8.4 s with `--type`, and 7.6 s once the edge had the property. Each is one run, at a load average of 115 to 150 on 32 cores.
- Failed attempt: 37c495d0 sought the remaining edge properties in a snapshot. That scanned every shard even for one row, [evicted the snapshots of consumers](import-evicts-consumer-snapshot.md) and [failed at the snapshot limit](import-fails-while-snapshots-are-pinned.md). This was worse than a missed type, so it was undone.

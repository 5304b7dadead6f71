# A keyless import stalled on large stored edges

- Found by: independent import tester (model), as a regression from 0.2.0.
- Shown by: with stored edges of 20 KB, the import read about 17 of them per second.
- Cause: after a page of 1,000 edges exceeded `query.max_memory`, it read one edge and asked for 1,000 again.
- Fix: `StoredGraph` halves the page size until a read succeeds, and keeps that size for the source.
- Test: `StoredDataImportIT.importReadsLargeStoredEdgesInPages`.
- Cost: at most nine refused reads per source. The import still reads all of these edges.

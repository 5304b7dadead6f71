# The first keyless import timed out in a large graph

- Found by: independent tester of import and export (model).
- Shown by: the check that a label has no edges took about 10 s for 4M vertices per event loop, which is the default `--timeout`.
- Cause: one `RecordImportBatch` call scanned all shards.
- Fix: the importer scans with `SearchEdges` and passes the result in the request. A page ends after 200 ms, and each has its own timeout. A page with a fixed number of rows would still time out, because the shards of a loop share its time.
- Test: `BatchImportIT.scanForTheEdgesOfALabelMayOutlastTheTimeout`.

# Stored types were only sampled

- Found by: earlier work on the importer (model), as a documented limit.
- Shown by: a property that only old edges or few vertices had was stored with a second type.
- Cause: the search stopped after 256 pages, 10,000 vertices or 100 edges of a vertex.
- Fix: it filters for the missing properties and runs until each is found. A scan needs a label, so an edge property that is still unknown is then sought in a snapshot of the label's edges. Open: a token without the role `stream` cannot read that. Refusing its import would break the documented roles `read` and `write`, so it gets a warning.
- Test: `StoredDataImportIT.typeOfAPropertyThatOnlyAnOldEdgeHasIsFound` and `typeOfAnEdgeFromAnotherSourceLabelIsFound`; `ImportRolesIT` has the expected failure.
- Cost: a new edge property costs one read per vertex with the source label and a snapshot of every shard, unless `--type` names it. Without the snapshot, one run on a busy machine with 3 nodes and 1M rows among 200,000 vertices took 26.1 s, against 9.4 s with `--type`.

# An edge import failed while four snapshots were pinned

- Found by: independent operations tester (model), as a regression of 37c495d0.
- Shown by: an import of one edge with a new label ended with `OVERLOADED` on an idle cluster.
- Cause: the type search needed a current snapshot, and a shard serves at most four.
- Fix: [the search reads no snapshot](import-evicts-consumer-snapshot.md).
- Test: `ImportRolesIT.typeSearchRequestsNoSnapshot`.

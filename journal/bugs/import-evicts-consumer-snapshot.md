# A small import expired the snapshot of a connected consumer

- Found by: independent operations tester (model), as a regression of 37c495d0.
- Shown by: `TOKEN_EXPIRED` within the lease, after an import of six rows with six new edge labels during other writes.
- Cause: the type search read a current snapshot of every shard once per label, and the fourth evicted the consumer's.
- Fix: that part of the search was undone, which reopens [a missed type](import-types-only-sampled.md). One snapshot per command would still scan every shard for one row.
- Test: `ImportRolesIT.typeSearchRequestsNoSnapshot`.

# An override of the metadata group restored a removed TTL

- Found by: independent tester of the known issues (model).
- Showed as: 100 live edges were deleted from a shard that was not overridden.
- Cause: The survivor's older values replaced every cache and were applied at once.
- Fix: The first leader of the new history suspends every TTL (`SuspendedTtls`), and serves no read before that. Copying the
  newest cache is not enough: the only node that knows of the removal may return later, with the edges.
- Test: `MetadataOverrideTest`.
- Cost: The operator must set the TTLs again; `status` lists them.

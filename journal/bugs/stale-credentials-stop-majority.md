# Without the metadata nodes, one stale cache stopped a majority

- Found by: independent repair tester (model). Four of seven nodes ran, one of which had missed a new token. All four answered `UNAVAILABLE`.
- Cause: Only equal credentials count towards a majority, and without a metadata leader, nodes offered their cache only to the metadata nodes.
- Fix: They offer it to every connected node, so the stale node fetches the newer one.
- Cost: one small message per second and connected node while the metadata group has no leader.
- Test: `RevocationIT.nodeThatMissedATokenFetchesItWithoutTheMetadataNodes`.

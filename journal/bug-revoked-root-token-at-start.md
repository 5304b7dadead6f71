# A starting or emptied node accepted the revoked root token

- Found by: independent security tester (model).
- Shown by: `PrepareInit` succeeded for 25 s and kept the node from rejoining. `Init` had the same check.
- Cause: node calls accepted the configured root token until the credentials were loaded.
- Fix: before it listens, a node checks its data directory and asks its seeds. If it is in a cluster, it refuses the token until it has the credentials. Once a seed has shown its cluster, `PrepareInit` no longer delays the join. An emptied node that reaches no seed is indistinguishable from a new one, and accepts the token until its configured hash is replaced.
- Test: `RevocationIT.emptiedNodeRefusesTheRevokedRootTokenFromItsFirstAnswer`; `emptiedNodeWithoutSeedsRefusesTheRevokedRootToken` is expected to fail.
- Cost: an empty node with authentication listens up to 5 s later if a seed is silent.

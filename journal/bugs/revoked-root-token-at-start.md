# A starting or emptied node accepted the revoked root token

- Found by: independent security tester (model).
- Shown by: `PrepareInit` succeeded for 25 s and kept the node from rejoining. `Init` had the same check.
- Cause: node calls accepted the configured root token until the credentials were loaded.
- Fix: before it listens, a node checks its data directory and asks its seeds. If it is in a cluster, it refuses the token until it has the credentials. Once a seed has shown its cluster, `PrepareInit` no longer delays the join.
- Open, without a possible fix: an emptied node that reaches no seed has the configuration, the empty disk and the inputs that it had before its first `admin init`. It had to accept the token then, so it accepts it now; otherwise no cluster could be created. A timeout restarts with the process, a marker file is lost with the machine's disks, and requiring a seed's answer excludes a cluster of one node. Only the configuration can differ: replace `security.root_token_hash`. The token reaches no data of the old cluster, whose nodes refuse another cluster id.
- Test: `RevocationIT.emptiedNodeRefusesTheRevokedRootTokenFromItsFirstAnswer`; `emptiedNodeWithoutSeedsRefusesTheRevokedRootToken` is expected to fail.
- Cost: an empty node with authentication listens up to 5 s later if a seed is silent.

# An emptied node without a reachable seed accepted the revoked root token

- Found by: independent security tester (model).
- Showed as: `PrepareInit` and `Init` succeeded with the revoked token, so its holder could make the node a cluster of its own.
- Cause: An empty disk looks like a new one, and a new node trusted `security.root_token_hash`.
- Fix: The node trusts that hash only while `init.allowed` exists, which the local command `admin allow-init` creates and joining a cluster deletes. A setting or a server flag was rejected, because it would outlive the disk. Asking the seeds cannot work for a single node.
- Test: `RevocationIT.emptiedNodeWithoutSeedsRefusesTheRevokedRootToken` and `localCommandLetsAnEmptyNodeCreateOneCluster`.

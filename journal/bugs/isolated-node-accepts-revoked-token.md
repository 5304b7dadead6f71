# A node that was cut off accepted revoked tokens without a time limit

- Found by: independent security tester (model).
- Shown by: 45 s after a revocation, an isolated node still served follower reads to the token.
- Cause: the cache of credentials had no age limit.
- Fix: a node holds a lease of 30 s, renewed when the metadata group or a majority of all nodes has the same credentials. A revocation is acknowledged once both have it. A lease from the metadata group alone would have stopped all 30 nodes when two fail.
- Second fix: routing, status, metrics and `force-leader` were exempt at first, so a revoked admin token could still discard a shard's writes. A node cannot tell a partition from the loss of all others, so no token can authorize only the second case. The exemption now needs `security.allow_unconfirmed_recovery` in the node's configuration. `DescribeNode` [stays exempt](replace-node-refused-with-tls.md).
- Test: `RevocationIT.isolatedNodeStopsAcceptingARevokedToken` and `majorityOfNodesAcceptsTokensWithoutTheMetadataGroup`; `nodeThatMissedARevocationRefusesStatusCalls` and `survivorAcceptsAnOverrideButNoReadIfItsConfigurationAllowsRecovery` for the second fix.
- Cost: with authentication, a node that reaches neither serves no data after 30 s or after a restart, even for shards that have a majority there. It also serves no status or metrics, and an override there needs a restart. One call per pair of nodes and second.

# A node that was cut off accepted revoked tokens without a time limit

- Found by: independent security tester (model).
- Shown by: 45 s after a revocation, an isolated node still served follower reads to the token.
- Cause: the cache of credentials had no age limit.
- Fix: a node holds a lease of 30 s, renewed when the metadata group or a majority of all nodes has the same credentials. A revocation is acknowledged once both have it. A lease from the metadata group alone would have stopped all 30 nodes when two fail. Routing, status, metrics and `force-leader` are exempt, because recovery from a lost majority needs them.
- Test: `RevocationIT.isolatedNodeStopsAcceptingARevokedToken` and `majorityOfNodesAcceptsTokensWithoutTheMetadataGroup`; `nodeThatMissedARevocationRefusesStatusCalls` is expected to fail.
- Cost: with authentication, a node that reaches neither serves no data after 30 s or after a restart, even for shards that have a majority there. One call per pair of nodes and second.

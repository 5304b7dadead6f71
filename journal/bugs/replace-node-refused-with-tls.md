# `replace-node` could not give a node id a new host with TLS and tokens

- Found by: independent security tester (model).
- Shown by: the command failed with `UNAVAILABLE`, for an empty replacement and for a node that had kept its data.
- Cause: a cycle between three earlier fixes. Peers refuse a certificate that lacks the map's host. Without peers, a node can neither load nor confirm credentials, so it refused `DescribeNode`. And the command needs that answer to change the map.
- Fix: `DescribeNode` relies on the cached credentials, or on [those that a seed reported](add-node-needs-root-token.md). `PrepareInit` and `Init` are unchanged. Letting peers accept the claimed address would have restored [the impersonation](any-certificate-joins.md).
- Test: `CertificatesIT.replaceNodeMovesANodeIdToAnotherHost`.
- Cost: a revoked admin token can read the id, rack, addresses and cluster of a node that has not learned of the revocation.

# A node that missed an admin token's revocation answered its `DescribeNode`

- Found by: developer (model), as the cost of [another fix](replace-node-refused-with-tls.md).
- Showed as: The token read the id, rack, addresses and cluster of a node that was cut off.
- Cause: `DescribeNode` was exempt from the credential lease on every node, although only a node that its peers refuse needs that.
- Fix: The earlier argument, that a moved node cannot be told from one that is cut off, was wrong. A moved node advertises a peer address that its own map lacks. Every other node now needs the lease.
- Second fix: A moved node, and an empty one, relied on what they last knew, because their peers refuse them. Both now poll their seeds, and the members of the metadata group that they know, and rely on a reply only for `security.credential_timeout`. A seed's own cache may be that old, so a revocation takes at most twice that time.
- Test: `RevocationIT.nodeThatMissedARevocationRefusesDescribeNode`, `movedNodeThatMissedARevocationRefusesDescribeNode`, `SeedDigestsTest`.
- Cost: With TLS, a replaced host that returns with its old data looks cut off. It must be wiped before `replace-node` can give the id back to it.

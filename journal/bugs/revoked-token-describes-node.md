# A node that missed an admin token's revocation answered its `DescribeNode` (open for moved nodes)

- Found by: developer (model), as the cost of [another fix](replace-node-refused-with-tls.md).
- Showed as: The token read the id, rack, addresses and cluster of a node that was cut off.
- Cause: `DescribeNode` was exempt from the credential lease on every node, although only a node that its peers refuse needs that.
- Fix: The earlier argument, that a moved node cannot be told from one that is cut off, was wrong. A moved node advertises a peer address that its own map lacks. Every other node now needs the lease.
- Open: A moved node, and an empty one, still rely on what they last knew, until `replace-node` or `add-node` has run. Their peers refuse them, so only a seed could confirm a token, by a reply that expires.
- Test: `RevocationIT.nodeThatMissedARevocationRefusesDescribeNode`. `movedNodeThatMissedARevocationRefusesDescribeNode` is an expected failure.
- Cost: With TLS, a replaced host that returns with its old data looks cut off. It must be wiped before `replace-node` can give the id back to it.

# A node that missed an admin token's revocation answers its `DescribeNode` (open)

- Found by: developer (model), as the cost of [another fix](replace-node-refused-with-tls.md).
- Shows as: The token reads the id, rack, addresses and cluster of a node that is cut off.
- Cause: `DescribeNode` is exempt from the credential lease. Peers refuse a node on a new host until `replace-node` has read that answer, so the node cannot renew its lease first.
- Not attempted: Such a node could keep polling its seeds for the admin tokens, and let their answer expire. But a moved node that reaches no seed with confirmed credentials cannot be told from one that is cut off, and `replace-node` would then fail for it.
- Test: `RevocationIT.nodeThatMissedARevocationRefusesDescribeNode` is an expected failure.

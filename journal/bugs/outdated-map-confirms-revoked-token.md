# Nodes with an outdated map confirm each other's revoked tokens (open)

- Found by: the first simulator runs with credentials (seeds 35 and 110 of 150).
- Showed as: Three of five nodes were cut off from the metadata group's majority. The operator added two nodes, and revoked a token. The three accepted it for as long as the partition lasted.
- Cause: The revocation had four of seven nodes, and the lease three of five. Majorities intersect only if the two maps differ in at most one node.
- Not fixed: The credentials would need their own list of voters, which changes by one node per confirmed step. That list is new stored state, which `force-leader` must reset, and which a dead majority would block. The manual names the limit instead.
- Test: `RevocationPartitionTest` has an expected failure. `CredentialSimulation` exempts a node whose map differs in two nodes, and checks all others.

# Nodes with an outdated map confirmed each other's revoked tokens

- Found by: the first simulator runs with credentials (seeds 35 and 110 of 150).
- Showed as: Three of five nodes were cut off from the metadata group's majority. The operator added two nodes, and revoked a token. The three accepted it for as long as the partition lasted.
- Cause: The revocation had four of seven nodes, and the lease three of five. Majorities intersect only if the two maps differ in at most one node.
- Fix: From feature level 2, the digest covers the last membership change, and [the next node is added or removed only once a majority has confirmed it](../credential-witness.md#majorities-of-different-maps).
- Test: `RevocationPartitionTest.majorityOfAnOutdatedMapDoesNotConfirmARevokedToken` and `nodeThatFailedToStoreAMembershipChangeDoesNotConfirmIt`. `CredentialSimulation` exempts no node any more.
- Second fix: After `force-leader` on a minority, the changes waited for no majority for good, because the lost nodes might never answer. The metadata group now records the last confirmed set of nodes with its plan,
  and the exemption ends with the first such record (`outdatedMapAfterForceLeaderDoesNotConfirmARevokedToken`). It remains for a majority that returns without any node that reaches both it and the metadata group.
- Cost: With tokens, `add-node` and `remove-node` wait up to 8 s for a majority of all nodes, including the new ones, and are then refused. Missing nodes can still be replaced under their ids.

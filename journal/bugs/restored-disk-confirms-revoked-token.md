# A restored disk or an emptied index node brought a revoked token back

- Found by: independent tester (model).
- Showed as: A cut-off node accepted a revoked token indefinitely beside a node whose disk was restored. `admin force-leader` counted an emptied node without replicas as having its data, and undid a revocation.
- Cause: A node vouched for its credentials unless it had noticed a loss. The WAL's witness does not cover `metadata`, a crash could drop the finding, and a reboot counted as no loss. The planner had a second test of its own, which an empty list of replicas passed.
- Fix: [A node vouches only with a proof](../credential-witness.md), and the planner asks for the same proof. That also closes the [restore across a reboot](emptied-node-confirms-revoked-token.md).
- Test: `RevocationPartitionTest`. `CredentialSimulation` no longer exempts restored disks.

# No token could add a node once the root token was revoked

- Found by: independent upgrade tester (model).
- Shown by: `add-node` and `replace-node` failed with `UNAUTHENTICATED` for every token.
- Cause: the command sends one token to the cluster and to the empty node, which knew only its configured root token.
- Fix: a seed's reply lists a hash of each valid admin token's hash, and a node without credentials accepts those tokens for `DescribeNode` alone. Serving that call without a token would have broken the promise that only health checks need none.
- Test: `MembershipIT.adminTokenAddsANodeAfterTheRootTokenIsRevoked`.
- Cost: 65 bytes per admin token in that reply, which every holder of a node certificate can request.

# An override of the metadata group made revoked tokens valid

- Found by: independent tester of the known issues (model).
- Showed as: A node that had refused two tokens accepted them again.
- Cause: The new epoch outranks every cache, however new.
- Fix: The survivor first fetches the newest reachable cache. A node that returns later keeps its cache until the leader has
  merged its credentials and policies (`MetadataRecovery`); keys that were set since the override win. A change that only lost
  nodes know cannot be recovered: the remaining nodes have the same states as without the revocation, in which the token must stay valid.
  Suspending all tokens, like the TTLs, would stop the clients of every shard (P5). It would also leave no credential with which to end the suspension, because the root token can be revoked too.
- Test: `MetadataOverrideTest`; its `revocationThatOnlyLostNodesKnewStaysInEffect` is expected to fail.
- Cost: One new system value, `override`.

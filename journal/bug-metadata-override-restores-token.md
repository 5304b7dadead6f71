# An override of the metadata group made revoked tokens valid

- Found by: independent tester of the known issues (model).
- Showed as: A node that had refused two tokens accepted them again.
- Cause: The new epoch outranks every cache, however new.
- Fix: The survivor first fetches the newest reachable cache. A node that returns later keeps its cache until the leader has
  merged its credentials and policies (`MetadataRecovery`); keys that were set since the override win. A change that only lost
  nodes know cannot be recovered.
- Test: `MetadataOverrideTest`; its `revocationThatOnlyLostNodesKnewStaysInEffect` is expected to fail.
- Cost: One new system value, `override`.

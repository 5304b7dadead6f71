# An emptied node and a node that was cut off confirmed each other's revoked tokens

- Found by: the first simulator runs with credentials (seeds 215, 415 and 719 of 1,000).
- Showed as: One of three nodes missed a revocation in a partition. A second lost its disk, and reached only that node. Both then accepted the token for as long as the partition lasted.
- Cause: The emptied node fetched the outdated cache, and the two equal caches were a majority. But it had been one of the majority that acknowledged the revocation.
- Fix: A node that starts with an empty, damaged or rolled-back disk counts in no majority until the metadata group, or a majority without it, has confirmed its cache. The file `credentials.unconfirmed` keeps that state across restarts.
- Rejected: The same rule after every start or reboot. Without the metadata group, one restart could then end a bare majority for good, and `admin confirm-disk` would be refused where it is needed.
- Test: `CredentialSimulation`. Without the fix, 9 of the first 100 seeds fail.
- Cost: If the metadata group is lost, emptied nodes no longer give the survivors a majority, so `force-leader` can need `security.allow_unconfirmed_recovery`.
- Limit: A node does not notice every return to an older cache: a disk copy that is restored across a reboot, or a restart after a full disk has refused the cache. Both were found by reading. [A proof](../credential-witness.md) has since replaced this rule.

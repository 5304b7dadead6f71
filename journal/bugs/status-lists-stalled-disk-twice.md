# `status` listed a stalled disk twice

- Found by: developer (model), from a lead, on real processes.
- Cause: The WAL and the store of the cluster map each reported their own pending write.
- Fix: `DiskStalls` reports the older of the two.
- Test: `StalledDiskTest.statusListsADiskOnceIfBothItsWalAndItsMapStall`.
- Ruled out: Such a node misses a token's revocation, but its credential lease then ends. With `security.credential_timeout: 6s` and the disk of the metadata leader stalled, that node refused the token 5.8 s after the revocation.

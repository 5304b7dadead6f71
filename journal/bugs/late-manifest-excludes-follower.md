# A follower that answered late was no source for a whole round of a repair

- Found by: `RepairIT`, on a busy machine.
- Showed as: The leader sent 55% of the bytes, just after the receiver had been slow. That this run had the cause below is an inference; in the simulator, the leader sent 99%.
- Cause: A round used only the peers whose manifests arrived within 250 ms of the leader's.
- Fix: A later manifest adds its peer to the running transfer.
- Test: `RepairSourceTest.followerWhoseManifestIsLateStillSendsMostOfTheCopy`.

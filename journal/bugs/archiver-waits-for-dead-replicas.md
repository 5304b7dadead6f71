# After `force-leader`, the archive got no snapshots while the lost machines were off

- **Found by:** an independent tester (model).
- **How it showed:** no snapshot in 180 s.
- **Cause:** the archiver left a leader after each read, and waited for a timeout at each dead replica.
- **Fix:** it omits the nodes that did not return the map, and asks them again in the background.
- **Test:** `ArchiveTest.archiveKeepsUpWithASurvivorWhoseLostPeersDropAllPackets`.
- **Cost:** none.

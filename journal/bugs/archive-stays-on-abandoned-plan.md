# The archive stopped for good after a mistaken `force-leader` was corrected

- **Found by:** an independent tester (model).
- **How it showed:** it warned without end, and its end stayed the abandoned history.
- **Cause:** a map with fewer plans than the chain always counted as outdated.
- **Fix:** a chain records its plan's members, and ends once each has answered without the plan or has left. It is then marked as abandoned, and restores no time.
- **Test:** `ArchiveTest.archiveReturnsToTheMajorityOnceAMistakenPlanIsWiped`.
- **Cost:** while such a member is only down, the archive waits, and says so.

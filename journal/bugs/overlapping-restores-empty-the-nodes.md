# Two overlapping promotions deleted the standby's files

- **Found by:** an independent tester (model).
- **How it showed:** all nodes joined as empty replicas, and the cluster never served.
- **Cause:** `Init` did not check that its run still owned the staged files.
- **Fix:** a node accepts either `Init` or a later session, and the lowest node orders the runs.
- **Test:** `RestoreRunTest.runThatFoundsTheClusterHasTheFilesOfAllNodes`.
- **Cost:** one more round trip per session.

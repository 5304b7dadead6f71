# A standby of three nodes could not be promoted without one

- **Found by:** an independent tester (model).
- **How it showed:** the command demanded `--replicas 2`.
- **Cause:** the map had only the nodes that answered.
- **Fix:** each node stores the standby's members. An absent one stays in the map if the replicas need it or its rack, and each group has a majority without it.
- **Test:** `RestoreRunTest.promotionKeepsAnAbsentNodeThatItsReplicasNeed`.
- **Cost:** none.

# A short outage of the archiver left a gap

- **Found by:** an independent tester (model).
- **How it showed:** an idle shard's last change expired during an outage of 33 s, and the chain ended.
- **Cause:** retention moved the floor past entries without changes at once.
- **Fix:** they age like all others. A replica copies them out of a segment whose changes have expired, so erased data still leaves in time.
- **Test:** `ArchiveTest.outageAcrossTheExpiryOfAnIdleShardsLastChangeLeavesNoGap`, `SegmentLogTest.crashInATrimKeepsTheRetainedEntriesAndIsNoDamage`.
- **Cost:** one small file write per expiry on an idle shard.

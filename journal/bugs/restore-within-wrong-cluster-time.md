# A restore to a time at which cluster time was wrong had the wrong writes

- **Found by:** an independent tester (model); the cases of a suspension and of clocks that were behind by `ArchiveTimeTest`.
- **How it showed:** it lacked acknowledged writes while most clocks were ahead, and had later ones while cluster time was held back.
- **Cause:** only backward steps were recorded, and none between two chains or on an idle shard during an outage.
- **Fix:** the archiver records each period from the first sign of a wrong time to the next reliable reading, and carries them into later chains. It prints an alert, and `backup status` lists them.
- **Test:** `ArchiveTimeTest`.
- **Cost:** those times are refused.

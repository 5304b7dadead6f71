# An archiver aborted the uploads of another one, and of other programs

- **Found by:** an independent tester (model), by reading the code.
- **How it showed:** a second archiver would abort the first one's snapshot uploads, and one at a bucket's root all uploads of the bucket.
- **Cause:** it aborted everything under its prefix before it knew that it was the only writer.
- **Fix:** it aborts only uploads of snapshots, and only after it has created an increment.
- **Test:** `ArchiveIT.standbyFollowsThroughS3AndIsPromotedAfterTheLossOfThePrimary`.
- **Cost:** none.

# A full backup failed at a vertex with many in edges

- **Found by:** an independent tester (model).
- **How it showed:** it reported 60 s without a row on a healthy cluster.
- **Cause:** its filter drops in halves, and only rows counted as progress.
- **Fix:** a token that advances counts too.
- **Test:** `ShardBackupTest`.
- **Cost:** none.

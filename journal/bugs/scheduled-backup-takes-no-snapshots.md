# An archiver without `--follow` took no snapshots, and one with it exited while all nodes were down

- **Found by:** an independent tester (model).
- **How it showed:** a scheduled archive was never pruned; a supervisor had to restart the command.
- **Cause:** the run ended once the log had caught up, and its first fetch of the map was not retried.
- **Fix:** it waits up to 30 minutes for the due snapshots, and with `--follow` retries the fetch.
- **Test:** `ArchiveIT`.
- **Cost:** a scheduled run takes longer when snapshots are due.

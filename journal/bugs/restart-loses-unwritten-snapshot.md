# A restart lost a snapshot whose checkpoint was not yet written

- Found by: developer (model), from a failure of `BackupIT.backupSurvivesARestartAfterAWrite` under load.
- Shown by: a backup ended with `TOKEN_EXPIRED` after all nodes had restarted. The first guess, that it does not call `RenewSnapshot`, was wrong: `backup` and `export` use the Java consumer, which does.
- Cause: a replica replays its log before `SnapshotViews` sees it. A pin got a view only at the index of the snapshot file or of the last entry.
- Fix: the replay freezes the graph at the pin's index anyway, to repeat the checkpoint. The view shares that graph.
- Test: `SnapshotRestartTest`.
- Limits: a replica that restarts after a later checkpoint has only that one. If all do, the token expires, and a backup must be repeated.

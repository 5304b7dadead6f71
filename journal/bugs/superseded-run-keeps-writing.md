# A superseded import replaced the progress file, and a superseded restore set TTLs

- Found by: developer (model), by reading.
- Shown by: a restore that was blocked after its last row set a TTL that the operator had removed after a second run. An import's save replaced the progress of a later run.
- Cause: only rows were fenced. The restore also took the newest version of the stored state for its final compare-and-set, so it marked another run as complete.
- Fix: an import reads the file's epoch before each save and before the deletion. A restore reads the stored epoch before each TTL, and completes only its own state. Both stop with `FENCED`.
- Test: `ProgressFileTest`, `BackupIT.supersededRestoreSetsNoTtl`.
- Limits: a process that is paused between such a read and its one following write still makes that write. A lock would let a paused run block its replacement.

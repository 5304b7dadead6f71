# A partial copy of an archive restored an earlier state

- Found by: an independent tester (model), by reading the code.
- Showed as: without its last increments, or with an earlier manifest in place of the last, an archive restored and verified without an error.
- Cause: the end of an archive was whatever a listing found. Only a manifest gave a lower bound, and one is written only per snapshot.
- Fix: the object `head` names the last manifest and increment, and is replaced after each. A restore of the end needs it and what it names. `--until` does not, so a partial copy keeps its use.
- Rejected: a manifest per increment, which lists every snapshot and costs a listing and a delete twice a second.
- Test: `ArchiveCopyTest`, `ArchiveIT`. The simulator checks that no crash leaves an archive incomplete.

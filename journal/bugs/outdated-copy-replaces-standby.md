# A promotion from an outdated copy deleted the standby's later entries

- **Found by:** a developer (model), by reading the code.
- **How it showed:** it would succeed with the copy's earlier time. A standby that passed the promotion's cut during its verification lost its logs in the same way.
- **Cause:** a log beyond the restored cut was always replaced.
- **Fix:** without `--until`, such a copy is refused, and a promotion chooses its cut after it has fenced the standby.
- **Test:** `RestoreRunTest.outdatedCopyDoesNotReplaceTheLaterFilesOfAStandby`. The second case has no test of its own.
- **Cost:** a promotion verifies the objects that the nodes lack twice.

# Exports and certificates were not durable at exit

- Found by: independent data tools tester (model).
- Shown by: after a power loss, `export --overwrite` left the previous export.
- Cause: no directory was synced after a rename, and `admin certificates` and `cluster.json` synced no content either.
- Fix: `PrivateFiles.renameFile` syncs the directory, and all these writers use it. New directories are synced too.
- Test: `StoredDataImportIT.exportAndCertificatesAreDurableWhenTheCommandEnds`.
- Cost: one more fsync per replaced file, including progress and resume files.

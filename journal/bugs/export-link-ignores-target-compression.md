# An export through a symbolic link wrote plain text into a .gz file

- Found by: independent import tester (model).
- Shown by: with a link `latest` to `graph.jsonl.gz`, `export --overwrite latest` exited with 0, and `import graph.jsonl.gz` failed.
- Cause: since [an export follows links](import-progress-file-replaces-link.md), the file has two names, and only that of the link selected the compression.
- Fix: the export is refused if only one name ends in `.gz`. Either format would make one of the names unreadable.
- Test: `StoredDataImportIT.exportRefusesALinkWhoseTargetHasAnotherCompression`.
- Cost: such a link must be renamed.

# A new file behind a symbolic link counted as a repeat

- Found by: independent tester of import and export (model).
- Shown by: after `latest.csv` was linked to the next file, and that had equal rows, the import reported them as unchanged and stored no edge.
- Cause: the fingerprint had the path of the link.
- Fix: it has the real path.
- Test: `BatchImportIT.equalRowsBehindARetargetedLinkAreNoRepeat`.

# A progress file or an export replaced a symbolic link

- Found by: developer (model).
- Shown by: with a link as `--progress-file`, the target never got the progress, and the link was deleted at the end. `export --overwrite LINK` exited with 0 and left the old content in the target.
- Cause: both renamed a temporary file onto the link itself.
- Fix: both use `PrivateFiles.resolveLinks`, as the token file of `--resume-file` does. A completed import deletes the target and keeps the link.
- Test: `ProgressFileTest.symbolicLinkIsNeitherReplacedNorDeleted`, `cycleOfSymbolicLinksIsRefused` and `StoredDataImportIT.exportReplacesTheTargetOfASymbolicLink`.
- Cost: None.

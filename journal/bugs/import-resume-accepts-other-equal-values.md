# `import --resume` accepted another `--equal-values`

- Found by: independent operations tester (model).
- Shown by: a run with `merge` was resumed with `separate`, and exited with 0 with 1,803 of 2,000 edges.
- Cause: the progress file did not record the option, so the skipped rows stayed merged.
- Fix: the file has the optional field `equal_values`, which `--resume` must match. The fingerprint omits it, because it is also the `writer_id`, and the corrected run must fence the first. A run without the option had no ambiguous row, so any value may resume it.
- Test: `ProgressFileTest.resumeRequiresTheSavedEqualValuesOption`.

# Two processes with one resume file overwrote each other's tokens

- Found by: independent tester (model), from a report against a similar tool.
- Showed as: Half of 40 changes were never printed, and both commands exited with 0.
- Cause: The file had no lock, and a shard without a token fell back to `--from latest`.
- Fix: The file is locked and stores its filter. A start that depends on the time is refused for a shard that an existing file lacks.
- Test: `StreamOutputIT.resumeFileRefusesASecondProcessUnderAnyPath` and `resumeFileRefusesAnotherFilterUntilItIsUpdated`.

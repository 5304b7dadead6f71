# Equal keyless rows of two commands become one edge

- Found by: earlier work on the importer (model), as a documented limit.
- Shown by: two daily files that both have the row `ann,bob` give one edge, and a warning.
- Cause: the key counts equal rows only within a command.
- Fix: a key hashes a batch name, and a second import of a label that names none is refused (`../import-batches.md`). The bug was first left open, because the bytes cannot tell a corrected copy from the next day's file; the user can.
- Test: `BatchImportIT.otherFilesAreRefusedUntilANewBatchAddsAllTheirRows`.

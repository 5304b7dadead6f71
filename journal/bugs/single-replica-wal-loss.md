# A lone replica dropped saved writes silently

- Found by: storage tester (model).
- Cause: Only a later intact frame counted as damage.
- Fix: A WAL behind its witness or without its control file refuses the start. Without a witness, a damaged last frame still looks torn.
- Test: `NodeStorageTest`.

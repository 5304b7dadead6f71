# A truncated old segment was not reported

- Found by: storage tester (model).
- Cause: Recovery ignored holes before the snapshot.
- Fix: A hole is damage. Retention syncs the directory per deleted segment, so that it leaves none.
- Test: `NodeStorageTest`.

# An override of the metadata group fenced consumer groups

- Found by: independent tester of the known issues (model).
- Showed as: New members got `FENCED`, and reset and delete failed.
- Cause: A group's generation went back, while the shards kept their higher epochs.
- Fix: Generations carry the history epoch in their high bits, like terms.
- Test: `MetadataOverrideTest`.

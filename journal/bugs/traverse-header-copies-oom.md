# One traversal exhausted the heap of every replica

- Found by: independent stress tester (model).
- Showed as: `OutOfMemoryError` for a step with 256 labels on a vertex with 100,000 labels.
- Cause: Each list cursor copied the vertex's whole snapshot header.
- Fix: `VertexHeader` copies at most 4 KiB at once, and `HeaderIndex` finds a list of a larger header.
- Test: `LargeVertexReadTest`.
- Cost: One key on the heap per 2 KiB of each large header that was searched.

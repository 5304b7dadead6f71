# One filter on large rows blocked all loops

- Found by: independent stress tester (model).
- Showed as: No writes for a minute after a filter of 1,000 conditions on rows of 80,000 properties.
- Cause: Each condition searched the row, and a row cost the same at any size.
- Fix: One pass finds the properties of all conditions, and slices charge vertices and edges by their size.
- Test: `LargeVertexReadTest`.

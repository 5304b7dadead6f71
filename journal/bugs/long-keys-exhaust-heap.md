# Edges with long keys filled the heap

- Found by: independent tester (model).
- Showed as: Two nodes with 1 GiB of heap exited after about 370,000 edges with keys of 1,000 characters.
- Cause: A delta's trees kept the first key of each block on the heap, which no limit counted. Window summaries kept a key per 16 KiB of properties, and a checkpoint kept 13 B per edge of a list and 12 B per vertex.
- Fix: The trees are in the delta's arena (`BlockTree`), where `memory.limit` counts them. A summary leaf covers at least 256 times its key's size. A checkpoint's tables are native (`NativeArray`).
- Test: `RetainedHeapTest.longKeysStayOffTheHeap` and `summariesOfLargeEdgesWithLongKeysAreSmall`. No test has a list long enough to show the checkpoint's tables, which `memory.limit` does not count.

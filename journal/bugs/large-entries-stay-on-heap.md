# One large write per shard exhausted the heap, also after a restart

- Found by: independent tester (model).
- Showed as: After one request of 700 bytes and 14 MB of changes on each of about 46 shards, two nodes with 2 GiB of heap exited, and did so again at each restart.
- Cause: The reusable cursors of each replica pointed into the last large buffer that they had read. Nothing bounded the changes of all shards together, and a restart prepared eight large entries per replica at once.
- Fix: [Cursors are replaced or belong to the thread, and changes have a budget per node](../write-memory.md).
- Test: `RetainedHeapTest`, `WriteMemoryTest`, `WriteLimitsIT`.
- Cost: Concurrent large writes get `OVERLOADED` sooner. A restart applies at most two entries above 768 KiB at a time.

# A slow disk exhausted the heap, also at each later start

- Found by: storage tester (model).
- Cause: Segment buffers were unbounded, and replay retained the whole WAL.
- Fix: Raft sees no durability above 8 MiB of backlog. Replay drops what the segments hold, so it now waits for their verification.
- Test: `SegmentBackpressureTest`, `WalReplayMemoryTest`.

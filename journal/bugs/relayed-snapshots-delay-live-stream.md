# Relayed snapshots of large rows delayed a live stream

- Found by: independent tester of fixes (model).
- Showed as: Beside 300 readers of 100 KB rows, changes of 100 KB arrived after a median of 5 to 6 s instead of 0.1 s.
- Cause: A regression of [this fix](relayed-snapshot-rows-use-live-link.md): each large change waited for one batch of every snapshot reader.
- Fix: `LargeFetchQueue` alternates between rows and changes.
- Test: `RelayedStreamTest.largeChangeDoesNotWaitForAllReadersOfALargeRow`.

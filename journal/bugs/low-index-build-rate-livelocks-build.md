# A low `index.build.rate` stopped an index build

- Found by: independent tester (model).
- Showed as: with `16MiB`, 64 shards and 900 MiB of log, no page was accepted after the first 10 s.
- Cause: the source queued each of a call's three attempts without a bound or a cancellation, so it read only abandoned pages.
- Fix: the source's queue holds its calls in `QueuedCalls`, and the index bounds them by a window. That build now takes 60 s, where the rate allows 56 s.
- Test: `IndexTransferTest.buildAtALowRateUsesTheRateForProgress`.
- Cost: see [index-catch-up-livelock](index-catch-up-livelock.md).

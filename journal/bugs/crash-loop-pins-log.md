# A repair receiver in a crash loop held its sources' log

- Found by: code review (model).
- Showed as: In the simulator, the sources deleted no segment during 200 s of restarts, although their log exceeded its retention.
- Cause: Every request renewed the pins, also one that repeated an earlier request.
- Fix: A node's pins count only for 2 minutes after it has requested a higher index or snapshot offset. It then needs a later snapshot.
- Test: `RepairProgressTest.receiverInACrashLoopPinsTheLogOnlyWhileItMakesProgress`.

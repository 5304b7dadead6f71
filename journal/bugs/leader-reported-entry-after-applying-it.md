# A leader could report less than its reads had shown

- Found by: the developer of the index feed (model), by reading the barrier's code. No test or run has shown it.
- Showed as: nothing yet. A read on another loop of a leader could return an unacknowledged write, and a later `LEADER` read on a follower miss it.
- Cause: The leader released the graph's write lock before it published the applied index that probes report. The window is a few instructions, unless its thread is preempted there.
- Fix: `PublishedLog.beginApply` publishes the index before the apply.
- Test: `IndexConsistencyTest.leaderReportsAnEntryBeforeItAppliesIt`.
- Cost: One volatile write per entry.

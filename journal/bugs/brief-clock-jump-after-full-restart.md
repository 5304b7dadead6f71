# A brief error of all clocks just after a full restart set cluster time

- Found by: independent tester of the core (model).
- Showed as: All clocks were 2 hours behind for 7 s, beginning after the first write. Cluster time stayed behind for a minute, and `from_time_ms` missed all 10 edges of that period.
- Cause: While a restarted node waits 5 s for a peer with an established time, it followed every change of the wall clocks.
- Fix: It keeps the first time on which a majority agrees, unless that precedes the stored expiry time.
- Test: `ClusterClockTest.briefErrorOfAllClocksJustAfterAFullRestartIsIgnored`.
- Cost: If all clocks are wrong at the start and corrected within 5 s, cluster time can now take the usual minute to follow.

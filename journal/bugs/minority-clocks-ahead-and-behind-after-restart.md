# Two wrong clocks set cluster time after a full restart

- Found by: independent deletion tester (model).
- Showed as: Edges were stamped 60 days ahead while half of the nodes ran.
- Cause: The choice was only between the extreme samples.
- Fix: The earliest sample that does not precede a stored expiry time is chosen.
- Test: `ClusterClockTest`.

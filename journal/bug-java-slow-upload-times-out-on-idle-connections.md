# A slow Java upload can time out while it tries idle connections (open)

- Found by: independent tester of fixes (model).
- Showed as: A write of 1 MB at 2 Mbit/s timed out in 4 of 4 runs.
- Cause: A retry gets its upload time only on a connection that has received data since the first failure, so each idle connection costs about a second.
- Fix: Not attempted. A probe before the upload would tell a dropped connection from a slow one.
- Test: None yet.

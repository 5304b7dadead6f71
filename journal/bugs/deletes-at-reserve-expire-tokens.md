# Deletes on a disk that another program had filled expired tokens

- Found by: developer (model), in the simulator.
- Showed as: One put while the disk filled expired 5 changes after 10 minutes, and a TTL's deletes then expired 8 more.
- Cause: That put left a limit just below the log's size, and all later growth moved the floor.
- Fix: At the reserve, a limit that only such puts imposed rises with the log. One that was in force before still bounds the deletes, which would otherwise use up the reserve.
- Test: `EarlyDeletionTest.deletesAfterALastingShortageOnAFullDiskExpireNoChange`.

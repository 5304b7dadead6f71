# A late claim positioned the next group of the same name

- Found by: independent stream tester (model).
- Showed as: A new `EARLIEST` group started at the `LATEST` position of a deleted one.
- Cause: The delete removed the epoch that would have refused a paused node's claim.
- Fix: A group stores the generation of its creation, and ignores positions whose epoch is not above it. A late heartbeat had the same effect by creating the group again; a join with an `applied_generation` now never creates one, and a node refuses first joins just after a stall.
- Test: `GroupRaceTest.lateClaimOfADeletedGroupDoesNotPositionItsSuccessor` and `lateHeartbeatDoesNotCreateADeletedGroupAgain`.
- Cost: Group format 2; format 1 is still read. A removed member whose group was deleted stops with an error.

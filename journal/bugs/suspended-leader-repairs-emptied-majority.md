# A suspended leader continues without the writes of an emptied majority (open)

- Found by: independent tester (model).
- Showed as: The leader's machine was cut off and suspended with its clocks. The other two replicas saved a write and then lost their disks. The shard went on without `force-leader`.
- Cause: No time passed for the leader, so it never stepped down, and the only replicas that knew of the later term were empty. It cannot tell this from two wipes beside a live leader.
- Fix: None. A leader that is only paused or cut off steps down first.
- Test: `StaleWitnessTest`, as an expected failure.

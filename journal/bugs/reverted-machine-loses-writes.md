# A machine that is reverted with its memory can lose saved writes

- Found by: design review (model).
- Showed as: In the simulator, the reverted node and a lagging one elect a leader.
- Cause: The witness is reverted together with the disk.
- Fix: None exists with majority quorums. X and P commit a write while Q is away; X is reverted and P stops. X and Q now have
  exactly the states of an execution in which P stopped before the write, and there they must elect a leader. Only unanimous
  commits or elections, or state outside the machine, avoid it.
- Test: `StaleWitnessTest`, as an expected failure.

# A majority that returns to its former machines loses saved writes

- Found by: independent tester of the known issues (model).
- Showed as: A leader read returned an old value.
- Cause: Only a running node that knows a later generation can refuse a witness.
- Fix: None exists. The two nodes have the disks and witnesses of an execution in which only their processes restarted, and there
  they must elect a leader without the third.
- Test: `StaleWitnessTest`, as an expected failure.

# A finished repair kept erased data on one source for two minutes

- Found by: independent tester (model), once and without a cause; reproduced in the simulator.
- Showed as: An erased value was in the segments of one node after 65 s, with a retention of 15 s. The simulator shows the same symptom; the original run cannot be examined.
- Cause: A source ended its pin of a snapshot copy only at the receiver's next request. One that sent chunks but no entries got none if neither a second round nor a backfill followed. The first three attempts to reproduce it failed for lack of one of these conditions.
- Fix: The receiver releases the pins of all peers when the repair ends.
- Test: `TransferPinTest`.

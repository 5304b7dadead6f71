# A move whose backfill did not fit could not be cancelled

- Found by: independent membership tester (model).
- Showed as: `remove-node` of the destination timed out, and a dead replica of the same shard was not rebuilt.
- Cause: A move was undone only if its draining destination was also unreachable, and a shard has one move at a time.
- Fix: A shard's leader promotes no draining destination, and asks for the move to be undone. Letting the planner decide was rejected
  by reasoning: it does not know whether the destination has already replaced the old voter.
- Test: `MoveFailureTest.drainOfARunningDestinationUndoesItsMove`.
- Limit: Until the operator drains the destination or frees space, the move still delays the rebuild.

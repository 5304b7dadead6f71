# Undoing a move after `force-leader` replaced the wrong node

- Found by: developer (model), from a lead, with the simulator. It was not shown on real processes: two nodes must stop within one commit.
- Showed as: An override left the dead node 2 as a learner. A move from node 1 to node 4 was undone while both voted. The shard ended on the nodes 1, 4 and 3, two of which share a rack.
- Cause: An undo overwrites the move's source in the map, so `findReplacedNode` [took the only learner for it](undone-move-leaves-one-voter.md).
- Fix: The shard's own record of its placement also holds the destination and the source. Earlier releases ignore those fields.
- Test: `MoveFailureTest.undoDoesNotReplaceALearnerThatAnOverrideLeft`.
- Limit: The source of a move that an earlier release recorded is still inferred.

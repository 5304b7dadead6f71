# The variable of a deleted element names a new one

- Found by: an independent tester (model).
- Showed as: a second `DELETE former` removed the edge that the statement had just merged, and a later batch recreated a deleted account without its properties.
- Cause: a value was only an identity, and after a batch nothing marked it as deleted.
- Fix: values carry an incarnation, which ends when the deletion is committed or the identity is created again (`Incarnations`).
- Test: `DeletedElementTest`.
- Cost: reading a stored property of a vertex that an earlier batch has deleted is now an error, as it is within one batch.

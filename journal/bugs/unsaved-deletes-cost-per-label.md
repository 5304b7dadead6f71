# Deletions without labels blocked the event loop while another shard was down

- Found by: a review of the code (model).
- Showed as: One request with 5,000 `delete_edges` took more than a second of CPU time when the outbox held deletes of 20,000 labels of the vertex.
- Cause: A selector without labels made one look-up per label in `UnsavedDeletes`.
- Fix: Each delete is also indexed by its source and timestamp alone.
- Test: `BlockedDeletionTest.costOfASelectorDoesNotGrowWithTheLabelsOfUnsavedDeletes`, by CPU time.
- Cost: Two index entries per unsaved delete instead of one.

# A row with null updated the retimed edge of a row with ""

- Found by: independent import tester (model).
- Showed as: one command imported both rows. A second had only the null row, with another timestamp, and wrote it to the edge with `""`.
- Cause: the null row now had the other row's key. The file had no `""`, so the import [read only its time range](import-jsonl-history-exhausts-heap.md), and saw neither edge.
- Fix: a row with an absent string is looked up by id if its edge is not in the time range. On a conflict, the import reads the source's keys without properties, and gets the edges that have a row's hash.
- Rejected: reading the history only after a conflict in the time range, because the conflicting edge may be outside it too.
- Test: `StoredDataImportIT.rowWithNullDoesNotUpdateTheRetimedEdgeOfAnEmptyString`. `ImportHistoryIT.jsonRowWithNullDoesNotReadEarlierEdges` bounds the traversals.
- Cost: one more pass over such files, and one point read per new keyless row with an absent string. This was not timed.

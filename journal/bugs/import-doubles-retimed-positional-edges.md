# A changed keyless file doubled the edges of release 0.1.0 if their timestamps rose

- Found by: independent import tester (model).
- Showed as: 21 edges for 11 rows, after a row was inserted at the top and an application had raised all timestamps.
- Cause: `PositionalKeyProbe` read only up to each row's timestamp.
- Fix: for each sampled source, the probe also pages through all edges from the earliest sampled timestamp on. The server keeps only those to the sampled targets, and returns no properties. If that exceeds the work budget, the read restarts without the targets. The matching is unchanged: a row takes only a key with its own hash, and each key goes to one row. With the importer of 0.1.0 and three nodes, the case now gives 11 edges.
- Rejected: a limited read above the row, because a retimed edge may be anywhere in a hub's history. Removing the upper bound of `StoredEdgeMatcher`, because a backfill would transfer and index all later edges of every source.
- Open: a retimed edge is still doubled if the probe finds no positional key for the whole command. Either no sampled row came from 0.1.0, or each such row has moved and its edge's timestamp fell below 100 other edges. A positional key cannot be looked up without its row index, so closing both cases needs the whole history of every source in each keyless import. `--equal-values separate` reads it.
- Test: `StoredDataImportIT.movedRowReusesThePositionalKeyOfARetimedEdge` and `ImportHistoryIT`, which has the two open cases as expected failures.
- Cost: one more read per sampled source and 256 targets. Seconds for 1,000 rows of one hub, alternating, with three nodes on a busy machine:

| Stored edges of the hub | Before | After |
|---|---|---|
| 1M earlier ones | 4.4, 3.8, 3.2 | 4.5, 3.6, 2.9 |
| 1M later ones, 50,000 of them to the rows' targets | 2.6, 2.8, 2.9 | 4.2, 4.2, 4.1 |
| 64,000 later ones of 2 KB, to one of the rows' targets | 2.3, 3.1, 3.2 | 3.3, 3.6, 4.1 |

The restart without the targets, by default after 10M consecutive edges to other targets, was not timed.

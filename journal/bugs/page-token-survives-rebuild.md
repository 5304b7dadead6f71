# Pages across a rebuild repeated an edge without `list_changed`

- Found by: independent tester (model), by reading.
- Showed as: After `admin force-leader` had lost a change of an edge's timestamp, the next page held that edge again and had no flag.
- Cause: A token compared log indexes, which a rebuild or a restore reuses for other entries.
- Fix: The token names the history, as a bookmark does. A token of another history gets `list_changed`.
- Test: `ChangingEdgeQueryTest.pageAfterARebuildIsReported`.

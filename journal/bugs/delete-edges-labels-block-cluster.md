# Long label lists of `delete_edges` blocked an event loop

- Found by: independent write tester (model).
- Showed as: One request delayed other shards by 9 to 14 s on a loaded machine.
- Cause: Each pending edge was compared with each label, and only the edge was charged.
- Fix: The labels are a hash set.
- Test: `RequestWorkTest.repeatedLabelsOfADeleteAreNotSearchedForEachPendingEdge`, by CPU time.

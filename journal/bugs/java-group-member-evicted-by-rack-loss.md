# The loss of a rack evicted healthy Java members

- Found by: independent client tester (model).
- Showed as: 11 of 60 members lost their shards when a rack of 5 consecutive node ids was paused.
- Cause: After each timeout of 2.5 s the member tried the next node id, so four silent nodes used up its session.
- Fix: `NodeSelector` tries the other racks first.
- Test: `NodeSelectorTest`.
- Cost: None.

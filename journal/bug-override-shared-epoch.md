# Overrides on node ids 128 apart diverged

- Found by: independent tester of the known issues (model).
- Showed as: A node stopped with "second leader of term", and the replicas differed afterwards.
- Cause: The epoch was the node id modulo 128.
- Fix: Members with one residue get distinct unused ones, in the order of their ids. Refusing such placements would not have
  helped existing clusters. Open: two replicas that disagree about the members can still choose one epoch, if an id is 128 or more
  and no reachable node knows of the first override.
- Test: `OverrideTest`.

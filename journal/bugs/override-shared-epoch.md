# Overrides on node ids 128 apart diverged

- Found by: independent tester of the known issues (model).
- Showed as: A node stopped with "second leader of term", and the replicas differed afterwards.
- Cause: The epoch was the node id modulo 128.
- Fix: Members with one residue get distinct unused ones, in the order of their ids. Refusing such placements would not have
  helped existing clusters. Two replicas that disagree about the members can still choose one epoch, if an id is 128 or more and no
  reachable node knows of the first override. So the 9 bits of the term below the epoch hold the id divided by 128, and Raft, repair,
  reads, mirrors and tokens compare both. Nothing changes for ids below 128. An overridden shard has 2^22 terms per history.
- Open: Two such histories still share the epoch in bookmarks, versions and metadata versions. (The repair of half edges
  compares history numbers, in `PeerHistories`; no test runs it with such ids.) Those formats have 15 bits, which cannot separate 65,535 node ids without a message between them: two ids must share
  an epoch, and each of the two nodes sees the same whether or not the other was overridden. More bits would exceed the 53 that keep versions exact in JSON.
  Residues that the metadata group assigns would narrow this to clusters that have had more than 128 nodes, as ids below 128 do; that was not built.
- Test: `OverridePreconditionTest` has the open case as an expected failure; the fixes are in `OverrideTest`.

# One follower's hung disk blocked the recovery of a rebooted node

- Found by: independent storage tester (model), as a regression of [the stored generations](unsynced-generation.md).
- Cause: A recovery needs the term of every voter, and the follower withheld its reply until it had synced the new generation.
- Fix: After 3 s without a successful save, a replica that does not lead answers the term query anyway. The save no longer queues behind segment writes, and its failure is logged.
- Why that is safe: votes and acknowledgements still wait, so every quorum that counts the new run has another member with the generation on disk. The stalled
  node holds it beside its witness. If it reboots, it votes only after all voters have answered, and their replies carry the generation. If that member has also lost its disk,
  both recover, and then only a unanimous election is possible.
- Cost: until a node that saved the generation is reachable, a returned old directory can report itself as current. It forms no majority.
- Test: `StalledPeerDiskTest`.

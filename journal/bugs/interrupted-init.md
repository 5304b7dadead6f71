# An interrupted `admin init` left groups that never elected

- Found by: independent tester of the known issues (model).
- Showed as: Groups without a founder stayed `RECOVERING`, and the command could not be repeated.
- Cause: Nodes that missed `Init` joined as if they had lost their disks.
- Fix: The map holds the nonces of `PrepareInit`. A process that finds its own in a seed's first map is older than the cluster,
  and founds its replicas.
  That left a group without a leader if all its nodes restarted first. A nonce on disk was at first rejected, because a node that returns
  to a copy of that disk would found its replicas twice. It is safe if they start as founders that are `RECOVERING`: that is also the state of a
  disk that was copied just after the founding, and it elects only unanimously.
- Test: `ClusterLifecycleIT`.
- Limits: The empty cluster must be wiped if all nodes of a replicated group lose their disks before they found it, if its placement changes before
  that, or if no seed of a node has the map. [One replica](lone-replica-restarts-during-init.md) has its own rule.

# Nodes that were paused during `force-leader` ignored the fence

- Found by: independent tester (model), on real processes.
- Showed as: Two paused nodes resumed 10 s apart. Each stored that it ignores the plan, and they then acknowledged writes in a second history.
- Cause: A peer counted toward a majority if the process had ever heard from it 3 s before, and its last state was not down. After a pause, that state is stale.
  The same held for isolated nodes that met just before the notice.
- Fix: A peer counts only if it has been up for 3 s without a gap of 2 s, and a pause of the node itself is such a gap. The majority must also answer probes
  that are sent after the notice, because a machine that was suspended with its clocks sees no gap. See [the options](../abandoned-histories.md).
- Also fixed: idle nodes that share no shard may never have probed each other. In the simulator, a mistaken plan fenced 13 of the other 14 nodes for that reason. The fence now asks for the probes.
- Test: `FenceEvidenceTest`.
- Cost: A mistaken plan now also stops a node whose majority has existed again for under 3 s, after a gap of 2 s.

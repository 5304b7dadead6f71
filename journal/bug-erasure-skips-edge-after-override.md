# An erasure that spanned an override left edges

- Found by: independent override tester (model), and a review of the code (model).
- Showed as: The erasure was acknowledged, 10 of 10 edges stayed readable, and the vertex existed again.
- Cause: A step deletes each edge at the version of its in half. After an override of either shard, the out half may be older or absent,
  and the step skipped it. The repair of half edges also gave edges new versions, which count as later writes.
- Fix: While the repair between two shards is pending, a step also deletes an older or absent out half. Writes after an override have
  higher versions than lost ones, so they survive. The repair waits for the running deletes of a mismatched edge's endpoints.
  A first version changed the step's message but not the probe that shares its type; the simulator showed that.
- Second cause: An erasure could start between the repair's check for running deletes and its rewrite. The target's shard now
  makes that check, requests the rewrite, and defers deletes of the vertex until it has the mirror (`EdgeRewrites`). The source checks again when it rewrites.
- Open, with an expected failure that injects the request: The deferral is in the leader's memory. A rewrite request that is delayed beyond an election in the target's shard, or beyond its
  8 s timeout, can still meet a new erasure. See also [the repair](bug-repair-recreates-erased-vertex.md).
- Test: `DeletionOverrideTest`. A delete that never ends was suspected too, but did not show.

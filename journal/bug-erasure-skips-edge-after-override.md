# An erasure that spanned an override left edges

- Found by: independent override tester (model), and a review of the code (model).
- Showed as: The erasure was acknowledged, 10 of 10 edges stayed readable, and the vertex existed again.
- Cause: A step deletes each edge at the version of its in half. After an override of either shard, the out half may be older or absent,
  and the step skipped it. The repair of half edges also gave edges new versions, which count as later writes.
- Fix: While the repair between two shards is pending, a step also deletes an older or absent out half. Writes after an override have
  higher versions than lost ones, so they survive. The repair waits for the running deletes of a mismatched edge's endpoints.
  A first version changed the step's message but not the probe that shares its type; the simulator showed that.
- Open, with expected failures: Edges return if the source loses steps that had run ([the repair](bug-repair-recreates-erased-vertex.md)).
  An erasure that starts just after the override can also miss an edge whose update was lost. The likely cause, not confirmed,
  is that it starts between the repair's check of that edge and its rewrite.
- Test: `DeletionOverrideTest`. A delete that never ends was suspected too, but did not show.

# An erasure that spanned an override left edges

- Found by: independent override tester (model), and a review of the code (model).
- Showed as: The erasure was acknowledged, 10 of 10 edges stayed readable, and the vertex existed again.
- Cause: A step deletes each edge at the version of its in half. After an override of either shard, the out half may be older or absent,
  and the step skipped it. The repair of half edges also gave edges new versions, which count as later writes.
- Fix: While the repair between two shards is pending, a step also deletes an older or absent out half. Writes after an override have
  higher versions than lost ones, so they survive. The repair waits for the running deletes of a mismatched edge's endpoints.
  A first version changed the step's message but not the probe that shares its type; the simulator showed that.
- Second cause: An erasure could start between the repair's check for running deletes and its rewrite. The first fix let the target's leader request
  the rewrite and defer deletes in its memory. A request that was delayed beyond an election or its 8 s timeout still met a new erasure.
- Second fix: The source's leader, which runs the rewrite and answers each deletion's flush, now holds the lock (`EdgeRewrites`, `FlushLocks`).
  It delays those answers, asks the target for its running deletes, and rewrites in the same term. A deletion that began before that question is reported or
  deferred by the leader that answers it. Any other, also on a later leader, sends its flush after the lock was taken, and so receives the mirror first.
  `verify --repair-edges` had skipped the check, and now obeys it. An edge that is being deleted no longer prevents the rewrites of the others in its page.
- Rejected: A [durable deferral](undelivered-rewrite-recreates-erased-vertex.md) in the target instead of the lock. A new leader would also have to fence the delayed request at the source, durably, and an override loses either record.
- A delete without `erase` needed [another rule](delete-skips-rewritten-edge.md). See also [the repair](repair-recreates-erased-vertex.md).
- Cost: A deletion's flush waits for a running rewrite into its shard: two commits and a call. `verify --repair-edges` fails if a mismatched edge's vertex is being deleted.
- Test: `DeletionOverrideTest`, which injects the request at 200 offsets from an erasure, with and without leader failures. A delete that never ends was suspected too, but did not show.

# The cost of the read path

A risk check is four traversals, about 21 edge lists and 177 edges. The goal was 50 µs of CPU for it.

## Where it stands

| Setup | µs per check, store included |
|---|--:|
| One loop in one process, data in cache, 8 checks at a time, about 320 edges per check | 39 |
| The same with 128 checks at a time | 56 |
| The same with 4.6M edge halves, 8 at a time, with prefetch | 53 to 60 |
| `bench payments`, 3 nodes and the generator on one 8-core VM, async-profiler on one node | 152 to 177 |

**The goal is missed by a factor of three on a real cluster.** The in-process figures came from a throwaway driver on a
shared 32-core machine, so the two are not the same hardware. On the cluster, shard-side reads take 76 µs (27 of it prefetch),
replies 67 µs and request start 8 µs. The profile is flat: after the prefetch loop (15 µs) no method exceeds 6 µs. The
likely cause is that state and code are cold after each wait; no hardware counter confirmed that.

## Changes, each by itself

| Change | Before | After | How measured |
|---|--:|--:|---|
| Prefetch up to 32 lists together, one link of the miss chain at a time | 63.6, 68.7, 56.0 | 53.9, 54.3, 53.0 | In process, snapshot, best of 9 per run; medians 83, 75, 78 against 80, 57, 61 |
| Store replies until a hop's last, and allocate waiting state instead of pooling it | 184 (replies 94) | 152 (replies 65) | Saturated cluster, one profile each. The two parts were not measured apart |
| End a prefetch batch by its lists, not by its calls | 193 (shard side 86) | 159 (75) | Cluster at 6,000/s, one profile each. Unchanged code also fell by a fifth, so only the 6 µs in delta probes is clearly a gain |

## Wrong guesses

- Pooled buffers looked free. In the cluster's profile, `ensureCapacity`, `pollLast` and the budget's sum over the buffers were
  the top entries: pooled objects are scattered and cold, while fresh ones are adjacent. Only the final table and the
  response, which wait for nothing, are still reused.
- A batch of 32 calls held more than 32 lists, so its last lists were not prefetched.
- An unfinished JIT compilation does not explain the cluster's figure: a warm-up of 100 s instead of 25 s did not lower it.
- The profiler attributed 17% to a label comparison. The samples were in the copy stub, so they are probably the miss on a
  vertex header.

## Not tried

One call per node instead of per shard; sending only timestamps during a cycle search, and fetching the edges once a cycle is found.

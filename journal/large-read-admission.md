# Admission of large reads

A three-hop traversal of about 28,000 edges succeeded 147, 17 and 0 times a second at concurrency 16, 300 and 1,200. The dispatcher
counted requests, not their cost, and `SliceScheduler` shared the loop equally. So every read started, and all ran out of memory or
time together.

## Options

| Option | Verdict |
|---|---|
| Estimate the cost from the request, in the dispatcher | Not built: a step without a limit reads one edge or a million |
| Run slices oldest first | Not built: one runaway would block every read of two slices, and memory would still be claimed by all |
| Let each read scan four slices on a shard before it needs a permit | Built, and failed. In the simulator with 8 MiB per loop, 60 reads of a hub exhausted the memory before any of them needed a permit, in all five shapes of the test |
| A permit before any sliced scan or wide hop (chosen) | Waiting reads hold almost nothing, and a refusal wastes at most a few thousand edges |

## Wrong guesses

- The number of permits first persisted between bursts. Cheap reads raised it, and the next burst of larger ones failed on
  memory. It now returns to 4 whenever no large read runs.
- Refusing every read that had waited half of its timeout also refused the last one in the queue, which displaced nothing.

## Result

Successes per second of the same traversal at `4f4e60a3`, for 10 s per cell. Six nodes of one loop shared four cores of a busy machine, so
the figures are noisy, and the first round includes compilation.

| Round | Concurrency 16 | 32 | 300 | 1,200 |
|--:|--:|--:|--:|--:|
| 1 | 121 | 116 | 179 | 278 |
| 2 | 180 | 208 | 277 | 242 |
| 3 | 214 | 191 | 220 | 178 |

No read failed up to 300. At 1,200, 4 to 13% ended as `OVERLOADED`, and about 0.1% timed out.

## Cost

A read of a few thousand edges waits if four long reads hold its loop's permits. Before, it shared the loop with them.

# Machines that are suspended with their clocks

Problem: a suspend to memory, or a hypervisor's pause, stops the monotonic clock. Two results depend on that clock: a follower's `lag_ms`, and the age of a majority at the
[fence](abandoned-histories.md). A tester showed the second on real processes, and a simulator test the first.

| Evidence of a suspension | Suspend to memory | Paused guest whose wall clock is corrected | All clocks stay behind | Cost |
|---|---|---|---|---|
| `CLOCK_BOOTTIME` (reasoned) | Yes | No: the guest's kernel knows of no suspension | No | A native call in each cycle |
| A forward step of the wall clock against the monotonic one (built) | Yes | From the correction on | No | One comparison: each cycle reads both clocks anyway |
| A peer's plan that is older than the last contact with that peer (built, only for the fence) | Yes | Yes | Yes | None |

A step of the wall clock alone looks like a suspension. A follower then reports too high a lag until its next heartbeat, and an index waits for a new round.
A node is fenced by a mistaken plan that it meets within 3 s of a step of 2 s, as after a pause.

The wall clock alone was the first idea for the fence. It fails in `FenceEvidenceTest` when all clocks stop. So a majority also reports its age only from its last contact with the receiver:
a plan starts after that contact, and a majority that was suspended at the plan's start has counted less time since the contact than the plan has run.

What remains, if all clocks stop and nothing corrects the wall clock:

- `lag_ms` omits the suspension. The node's state equals that before it, so no read that asks no other node can differ.
- A majority that was first cut off for longer than the plan has run, and then suspended, still stops the plan. Its inputs equal those of a majority that was only cut off.

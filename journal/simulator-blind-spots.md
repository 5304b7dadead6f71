# What the random runs could not see

## Problem

All 1,000 seeds passed on release 0.2.0, in which testers (models) then found over 100 bugs. The checkers accepted every
`TOKEN_EXPIRED`, any loss of history after disk damage, and corrupt segments on a machine with a flipped bit. The runs had no consumer
groups, no removal or replacement of nodes, no changes of the retention, and no `if_match`, `if_exists`, `delete_edges` or erasure.
[Testing](../docs/internals/testing.md) describes what they check now.

## Decisions

- **Expiry is checked where it is committed.** A floor that rises too early is a bug even if no consumer needs those changes. A token
  then only has to be below a committed floor.
- **The age of an entry is true time since a log first reached its index.** Its logged time would hide a wrong clock.
  The tolerance is 0.2 s. After a wrong clock it is 2.2 s and a tenth of the run, as the product allows.
- **A loss of history is excused only through the last index whose only copy was on the damaged disk.** A disk that `safe-to-stop`
  released excuses nothing.
- **A second disk is damaged once the first node's replicas are current.** The former rule read the peers' witness generations and the
  committed log, which no operator can. A node with a stale witness is current until a peer refuses it, so a rare seed may lose a write.
  See [the review](test-changes-review.md).
- **The time for a scrub follows the number of segments.** A fixed 3 s failed a seed with 8 ms disks and 1 KiB segments. Its trace showed a
  pass that was still advancing by one segment per 40 ms, which is the simulated delay of a background task.
- **After a delete or a first join with an unknown outcome, the run uses a new group name.** A late copy may take effect at any time.

## Reverted fixes

Each row changes only the named lines of a tree in which seeds 1 to 200 pass, and runs those seeds. The tree preceded the commit
"Close the blind spots of the random runs" by some unrelated fixes, so other commits fail with other seeds.

| Reverted fix | Failed seeds | First seeds | Reported |
|---|---|---|---|
| `DeleteGroup` deletes the group before its tokens | 40 | 2, 20, 26, 28 | A group resumes before a confirmed token, or at one that nobody acknowledged |
| Leaders delete only by a confirmed policy | 16 | 31, 52, 69, 70 | 12 early floors, 4 edges that expired without a TTL |
| `safe-to-stop` does not count a replica that backfills | 1 | 1 | Retained changes are lost |

Without any of the membership fixes, seed 199 of 200 lost retained changes in the same way.

## Finds

| Bug | Failed seeds |
|---|---|
| [A lagging replica expires a snapshot](bugs/lagging-replica-expires-snapshot.md) | 10 of 1,000 |
| [An invalid token after an override](bugs/snapshot-token-invalid-after-override.md) | 2 of 1,000 |
| [A lease from the wall clock](bugs/snapshot-lease-from-wall-clock.md) | 1 of 1,000 |
| [A restart forgets that the clocks were behind](bugs/restart-forgets-clocks-behind.md) | 1 of about 5,000 |
| [Changes without a time expire](bugs/changes-without-time-expire.md) | 1 of 400 with disk damage |
| [A partly expired segment stays corrupt](bugs/partly-expired-segment-stays-corrupt.md) | 1 of 400 with disk damage |

With one replica, one seed wiped a node that a move had made the only holder of a shard after `safe-to-stop` had passed. The runs now
replace disks only with several replicas, as the fault model says. `safe-to-stop` has since learned to [consider a move's destination](bugs/safe-to-stop-ignores-move.md).

Seeds 1 to 200 took 409 s of CPU time before and 418 s after, in one run each on a shared machine.

## Still unchecked

- `log.retention.size: auto`, and changes of a policy in override runs.
- The positions of a group after an override. Its members must only catch up.
- A snapshot may expire within its lease if any replica of its shard has restarted or been repaired since the request.

## Tests that were eased or failed under load

| Test | Result |
|---|---|
| `LeaderTransferTest` | Passes with its window of 2 s again. Each refused request of the ramp costs 500 ms: 1 of 20 other seeds had two, and missed the window |
| `ClientRoutingTest` | Needs no retries after [a fix](bugs/first-read-excludes-node.md), and passed in 16 of 16 new JVMs. The old client passed in 8 of 8 too, so only `ReadLatencyTest` shows the bug |
| `ProcessFaultIT` | [A race in the clients](bugs/no-quorum-hidden-by-last-attempt.md) explains the failure |
| `UnreadResponsesIT` | Waited for a counter that other tests had raised, so it could read before any refusal. It now waits for a rise. The failure did not repeat on one core with three busy loops |
| `MembershipIT` | The failure did not repeat on two cores with five busy loops. No race was found; its requests time out after 5 s |

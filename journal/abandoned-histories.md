# Keeping an abandoned history from serving

Problem: after `admin force-leader`, nodes and files of the abandoned history could serve again. A tester showed two cases on real processes, and the README listed several more as known issues.

## Evidence of a majority

A node ignores a plan without it if it belongs to a majority. These rules for that evidence were compared:

| Rule | Paused, resumed alone | Paused, resumed together | Suspended with its clocks | Idle peers that share no shard |
|---|---|---|---|---|
| First contact 3 s ago, and not down (0.4.0; simulated) | Serves | Serves | Serves | A mistaken plan fenced 13 of 14 |
| No gap in the last 3 s (reasoned) | Stops | Stops | Serves | Counted without evidence |
| Replies to probes after the notice (reasoned) | Stops | Serves | Stops | Probed |
| Both (built; simulated) | Stops | Stops | Stops | None fenced |

A gap is 2 s. The failure detector's 150 ms would let a short pause and a mistaken plan stop a healthy cluster, and a node is left out of a plan only after 3 s of silence.

## Two sides that both serve

Until the sides meet, no rule helps. Two nodes of three that do not hear the third have the same inputs whether it is dead or runs a plan, and in the first case they must accept writes.
The same holds for two nodes that return from a crash, however long they wait. Their writes cannot be merged into the rebuilt history, whose conditions and increments were evaluated without them.

Once they meet, one side can stop. These options were reasoned about, and only the last was built:

| Option | Verdict |
|---|---|
| The majority stops | One mistaken command stops a healthy cluster, which [was a bug](bugs/mistaken-plan-fences-healthy-cluster.md) |
| The plan's side always stops | Lost nodes that return during a restart of the survivor would stop the live history |
| A client asks the other nodes before it follows a plan | Each client library needs it, a new client would ask at every start, and HTTP and Bolt clients are not covered |
| `admin force-leader` first asks the other nodes | The command already prefers a node that reaches a majority |
| The plan's side stops if the majority is older than the plan | That proves that the plan's premise was false. It needs only monotonic clocks, and a late notice errs toward going on |

Between two independent plans without a majority, a side stops if the other has decided to go on. If neither has just returned, the plan with the earlier time stops. Nothing else orders such plans, so the live side may be the one that stops.
Measuring a notice's round trip would have fixed only late notices, and not two processes that meet after a long partition.

## Writes that only the lost replicas had

A survivor that has missed a write of a vertex has the state of an execution without that write, and so have the intact shards. No rebuild can restore it, be it a put, a delete or one part of a request.
Two kinds of evidence do exist. An audit log may record a lost erasure, but it is not replicated, and lacks one that a lost node received. No replay was built.
A rescan finds elements that violate the schema, so `admin force-leader` ends with one, and lists them (`ForceLeaderIT`). It changes none, because it cannot tell a lost delete from a lost correction.
A mirror in the unconfirmed tail cannot be sent, because its target may hold another one with the same version.

## A second reading of earlier proofs

| Claim | Outcome |
|---|---|
| [A suspended leader cannot be told from a live one](bugs/suspended-leader-repairs-emptied-majority.md) | True, but no reason to continue. Fixed |
| [A damaged last frame cannot be told from a torn one](bugs/confirm-disk-accepts-damaged-frame.md) | True, so both are refused. Fixed |
| [`lag_ms` omits a suspension](bugs/lag-omits-suspension.md) | Holds if every clock stops. It is too broad for a suspend to memory, after which Linux has advanced the wall clock and `CLOCK_BOOTTIME`. A bound from those clocks was not built |
| [Wrong clocks on most nodes expire edges early](bugs/majority-clocks-ahead.md) | Holds: a downtime and a jump give the same inputs, and so do a slow clock and an old write. Only never making up a downtime avoids it |
| [A reverted machine](bugs/reverted-machine-loses-writes.md), [a stale majority](bugs/stale-majority-loses-writes.md) | Both hold for state inside the machine. A hypervisor's VM generation id is outside it, and would detect a revert where it exists. It must be read before every vote and acknowledgement, because a reverted process does not start again. Not built |
| [A sole replica that is restored across a reboot](bugs/only-voter-leads-after-restore-and-reboot.md) | Holds for automatic detection. Asking an operator after every reboot would close it, at the price of a single node never returning unattended |
| A confirmed disk that was restored | Holds: the operator's statement is the only input that differs from a reboot |

A [rewind](bugs/foreign-version-blocks-mirrors.md) after such an undetected restore can still repeat in-half changes. Skipping mirrors by version cannot help, because both histories use the same versions.
It needs a term per link, which was not built.

## Leads

- An empty node takes the first map that a seed sends. From reading, that loses nothing: it votes only after all voters of that plan have answered, and a notice of a successor fences it like its seed.

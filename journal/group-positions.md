# A group's position belongs to one filter, one owner and one run

Four open bugs let a stored position pass changes that nobody had handled, or move back. The options were compared by reasoning; only the chosen ones were built.

## The filter

| Option | Problem |
|---|---|
| Only `JoinGroup` states it | The subscription applies the filter, and can differ from the join. Every existing HTTP member with a filter would break |
| Only subscriptions state it | A wrong member takes shards from the others before it is refused, and one without shards is never refused |
| Each shard stores its own | Two members that start together could each bind half of the shards |
| **The coordinator stores the first one that a join or a claim states** | A reconnect must not need the coordinator, so each position also stores a 64-bit digest |

An update first claims every shard. Without that, a member that was removed but still runs could acknowledge with the former filter after the update.

A group of an earlier release has an unknown filter. Adopting that of the first member would need no upgrade step, but a deployment that changes
the filter together with the upgrade would skip changes exactly as before. Such a group therefore counts as unfiltered, which can skip nothing,
and its filtered members are refused until `group update`.

## Missing tokens

Tokens that lack some shards are refused with `latest` or a time. A fixed time would be safe, but a client cannot tell it from "an hour ago".
`earliest` and `snapshot` stay allowed, and the examples use them: they deliver all that the cluster has whenever they are resolved, and tokens
resolved in advance for them would expire soon.

## The processing timeout

[Inferring a blocked handler from tokens](consumer-liveness.md) needed exemptions for finished shards, unavailable shards, backlogs and round robin, and still removed working members.

| Option | Problem |
|---|---|
| Each client leaves when its handler exceeds the timeout | A sole blocked member leaves too, and `status` warns only of groups with members. Slow members pass one batch around for ever, so each client also needs a backoff |
| **Each heartbeat reports the handler's time, and the coordinator compares it** | A hand-written member that reports nothing is never removed while it sends heartbeats; `status` still warns of its lag |

Each client measures one number, and the policy is written once. The timeout doubles when a slow call returns, not at each removal, so a
member that is blocked for good does not delay the removal of another.

## Runs

Ordering tokens by their pins took three stored fields and seven conditions, and each fix left another case.

| Option | Problem |
|---|---|
| Opening a snapshot replaces the position, and an acknowledgement needs the exact run | A paused node can execute that command after the member has retried elsewhere and gone on. The group then moves back: the same bug, from another late message |
| The run is a field of batches and acknowledgements | Every hand-written member must change, and one that does not is silently ignored |
| **Opening a snapshot only allocates a run; tokens carry it; the order is (run, stream order)** | A Java client of 0.3.0 cannot decode a token with a run, which it meets only after a restart from a snapshot within a group |

A late allocation now produces a number that nobody acknowledges. A claim returns to run 0, so tokens of other epochs and of streams without a group stay usable.
The position also knows the pins of its open runs, so it releases them itself, and members neither renew nor release.

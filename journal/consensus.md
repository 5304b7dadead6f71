# Consensus: decisions beyond the Raft paper

Read beforehand: Kudu's tablet copy design, in which the leader only tells a follower to copy and the
follower pulls. The counts below are asserted by the tests of the `raft` module; nothing here was timed.

## Split votes after a closed connection

Problem: both followers see the leader's connection close at the same instant, and with plain pre-vote
both would win it and then split the vote, which costs a whole election timeout.

| Option | Cost |
|---|---|
| A random delay before the pre-vote | Needs a fine timer, adds its mean to every failover, and still collides |
| A fixed rank with staggered delays | The first in rank may have the shorter log |
| Tie-break inside the pre-vote (chosen) | None: 40 of 40 scripted failovers end in the next term with no timer |

The rank is the incarnation, which is random per replica, so a dead node's groups spread over the survivors.
A rival that outranks but cannot win would block a group of five forever, so every second attempt omits the tie-break.

## Messages per entry

Telling followers of each commit costs 6 messages per entry instead of 4. Never telling them delays
follower streams by up to a heartbeat. The leader keeps an average of the gaps between proposals, and lets
the commit index wait up to 2 ms only if that average is below 2 ms.

## Reads

A round number replaces per-read state: 100 waiting reads cost 4 messages and no allocation each. With a
quorum of two, a follower's request in term T that reaches a leader still in T already proves a majority,
so follower ReadIndex and the lag echo need no round.

## Applying only what is locally durable

An entry can commit before the local fsync. Applying it then saves latency when the leader's disk is the
slowest, but segments could run ahead of a WAL that still holds a conflicting tail, and recovery could not
always tell. Entries wait for the local fsync instead, and a leader with a stalled disk steps down.

## Gaps in the starting design

- The term query asks all voters, so a learner that replaces a dead voter would never finish it. Starting
  learners as current is unsafe, because a wiped voter cannot know that it is not a new learner. A learner
  now needs a confirmed leader in whose log it is not a voter.
- With all disks wiped, the unanimous election would restart the shard empty under its old history. The
  first version did that; it was noticed in review, not by a test. The hard state now has a `FOUNDING` stage.
- After an override, a returning replica may hold committed entries that conflict with the new log. The first
  idea, an override index and term in the configuration, fails for a replica that misses two overrides. An
  epoch in the high bits of the term needs no other state.
- Closed later: a voter that votes for a just-promoted candidate known to no other voter, and loses its disk
  while that election is still open, cannot learn that term. Asking learners too would close it, but then a
  dead learner would block the restart after a power loss.
  Sending the promotion only after it commits would block the replacement of a dead voter, which needs the new
  voter's acknowledgement. A majority of the earlier voters is enough, and a replacement has one.

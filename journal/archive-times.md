# Which times an archive trusts

Problem: four scripts showed restores with the wrong writes, or refusals, after one wrong clock or an error of most clocks. The archiver took any node's time, and knew only backward steps.
`ArchiveTimeTest` compares restores with the true times of the writes. On the unfixed code 10 of its first 20 seeds failed, among them cases that no script had: a suspension of all
machines, and clocks that were behind. With the fix, 300 of 300 pass, and 120 restarts with correct clocks refuse no time.

## Options

Only the last was built. [The internals page](../docs/internals/archive.md#times) has its rules.

| Option | Verdict |
|---|---|
| Ignore every time that no majority of the clocks has confirmed | The lone survivor of a `force-leader` never has one, so its archive would never become restorable |
| Refuse every time at which the archiver's wall clock disagrees | One rule, but one wrong clock would again block restores, and it sees nothing during an outage of the archiver |
| Trust the last era between two steps, and refuse those with another offset | While the clocks are wrong, it refuses the whole past, which is when a restore is needed |
| Log each step in the shards | A new format, so no help before `admin finalize`, and each shard logs the same step at another time. Forward steps already show as held-back periods |
| Use three witnesses: the nodes' own verdict, uptime, and the archiver's clock | Built. No single one can make the archive refuse a time |

Uptime alone mistakes a downtime for a forward step, and the archiver's clock alone mistakes its own jump for one. A step is certain only if both show it.
If the archiver shares the nodes' time server, it agrees on both sides of each step, so steps that undo each other are paired as well.

## What it costs

- The refused periods. An error of over a minute during an outage of the archiver refuses that whole outage, because a backward step need not show in an idle shard's log.
- While a step is disputed, the archive takes its times from the archiver's clock. So they keep rising, and an error of most clocks no longer refuses the times that cluster time repeats.

## What remains

- A clock that is wrong by under 2 s. After a start with two of three nodes, "this one is 1.5 s slow" and "the other is 1.5 s fast" are the same samples, and cluster time takes the earlier.
  The archiver's clock could break the tie, but a cluster with one node down and a lasting skew within the tolerance would then refuse every time. `ArchiveTimeTest` has the expected failure.
- An error of most clocks and of the archiver's that is never corrected. No clock then knows the true time.

## Entries without changes

An archive needs every entry, and retention expired those without changes early, so that an erased value left the disk with its segment.

| Option | Result |
|---|---|
| Let them age like all others | Tried first. `ErasureDeadlineTest` failed twice: the value stayed for a second retention time |
| Copy the segment's retained entries, and delete the segment | Built. On an idle shard the copy has a few entries. A standby uses the same call after each snapshot |

Deleting the segment before the copy appears would show a log that needs a backfill for an instant, so the copy appears first, and recovery accepts a second segment that starts within the first.
Release 0.4.0 reports that overlap as damage. Below feature level 2 the copy is therefore stored as quarantined, and renamed after the deletion; after a crash, the backfill of either release restores it.
Not trimming until `admin finalize` would have kept erased values for a second retention time.

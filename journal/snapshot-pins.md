# Snapshots of streams: files and pins without renewal

## Problem

About twenty files in `bugs/` have one of two causes.

- **The lease.** A pin ended unless someone renewed it. Each situation in which nobody could was a bug: an outage, a pause, a clock step, buffered
  batches, a shard moving within a group. Each fix added a renewer, and then a renewer that never stopped was a bug
  ([a polling member](bugs/polling-member-keeps-snapshot.md)).
- **The view in memory.** A restart, a repair or a move lost it. So a move waited for readers, and a failed fetch polled all replicas.

## Decision

Every replica writes the pinned checkpoint, keeps the file while a pin names it, and copies it from a peer if it has none. A pin is written twice at most:
at its creation and at its release. `SnapshotPinChecker` checks that in every simulation, and also that a healed cluster has no overdue pin and that
each replica stores exactly the pinned files. `ExpiryChecker` no longer excuses an early expiry by a restart, unless disks were damaged.

## Where the plain rule was not enough

| Case | With only "release or 6 hours" | Rule |
|---|---|---|
| `curl` or a client of 0.3.0 never releases | Each read holds the log for 6 hours, and the fifth is refused | The node releases what it has sent completely, unless the request sets `explicit_release` |
| A consumer crashes between its release and saving its token; a `follow=false` reader continues in a second call | The token has expired | A released pin lasts one more `stream.snapshot.lease`. That also keeps old configuration files valid |
| Four backups are killed | No backup for 6 hours | Only at the limit, the leader asks the replicas which pins they served within a lease, and evicts the oldest other snapshot |
| An abandoned pin under a size limit | The log fills the disk, and puts are refused | A pin that keeps the log above its limit ends when a disk reaches its reserve |
| The file is damaged on all replicas, or 0.3.0 had deleted it | `UNAVAILABLE` for 6 hours | The leader's own attempt to copy it deletes the pin once every member has denied having it |

## Rejected

- **Serving only from the written file.** It would delete the frozen view, about 20 lines. But a node writes one checkpoint at a time, so the first row of a
  backup could wait for those of all other shards.
- **A separate file per pin.** It needs no change to the checkpointer, but doubles the writes, and a restart between the two files loses the snapshot.
- **Evicting the oldest snapshot at the limit.** A backup job in a crash loop would end a long bootstrap.
- **Ending idle pins whenever they hold the floor.** That is the lease again for any cluster with a short retention.
- **Timing pins by each replica's monotonic age and by expiry time**, as 0.3.0 did. It needs no new format, but a restart resets the age, so the
  deadline for erased data held only under one fault at a time. Pins log uptime instead (format 4); a leader stamps older pins once.

## Wrong guesses

- Counting snapshots by pins instead of by views also counted those not yet applied, and 100 simultaneous starts got `OVERLOADED`. They now share the
  unapplied pin, which holds every saved change. `RelayedStreamTest` found it.
- The change was expected to delete code. On the server it adds some: the copy of pinned files is larger than the guard and the lease that it replaces.

## Cost

Up to four superseded snapshot files per replica, where 0.3.0 kept the same files mapped and unlinked. A move also copies them. Writes and fetches of changes do no new work.

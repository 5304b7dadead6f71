# A witness that has become stale

## Problem

A node ran once with another witness directory. Its data directory was then restored from an earlier copy, and it started with
the first directory again. Copy and witness matched, the node was `CURRENT`, and with a lagging peer it elected a leader that lacked
an acknowledged write. The same happens when a node moves to another machine and the first machine is started again without a reboot.

## Options

| Option | Misses | Verdict |
|---|---|---|
| One fixed witness directory | Containers, other machines | Not built |
| The disk names its witness directory, and a start with another deletes that witness | A run on an empty disk or another machine | Built: it also works when a majority is restored together |
| Peers keep a node's recovery in each shard's hard state | Messages outside Raft, such as read confirmations | Not built |
| Ask the peers before opening the replicas | A lone survivor could not open them for the override | Not built |
| **Each witness has a generation, and peers refuse a lower one than they have seen** | A restored majority | Built |

A run with a new witness recovers, and so has been answered by all other voters before it counts. Every majority that the stale node
could join therefore has a peer that refuses it. The generation starts from the wall clock only to save a second recovery: a node
whose clock is behind is refused like a stale one, and takes a higher generation. It costs 16 bytes per batch.

Peers keep their record in memory-backed storage, not on disk, because it must be stored before the first answer and an event loop
cannot wait for a sync. A peer that loses the record has rebooted, so it recovers from a leader with all saved writes before it votes.

## Limits

A snapshot of a virtual machine with its memory restores witness, generation and process together. Nothing on that machine can notice.

The first form missed one sequence: the node alternates twice between two machines, and one peer reboots in between and never hears the
newer machine, while the other never hears the older one. So each answer to a recovery's term query now carries the generations that
its sender knows for the shard's members.

`StaleWitnessTest` covers the generations, `BadDiskIT` the deletion, and the simulator's `ROLLED_BACK_DISK` returns nodes to former machines.

If all peers rebooted while a node returned to its former machine, none knew its higher generation, and the node counted as current with an old log. That
alone loses nothing, because recovering peers elect only unanimously. At `f17426fd`, seed 94323 then also wiped the only other copy of five entries, because the
simulator took the returned node for recovered. It now waits until that node reports that it has caught up with a leader, as an operator would.
The node still voted with an old log, so peers now also copy their records to disk in the background. Only a power loss of all of them before that copy hides the move.

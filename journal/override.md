# The override protocol

Problem: simulator seed 51550 committed a conflicting entry in a replaced history. A replica that met a higher epoch
deleted its files and its hard state in parallel, and remembered nothing. A power loss left one replica with its
segments but without its WAL tail, and the other empty. They were all the voters of the old history, and elected a leader.

It was the fifth bug of this protocol, each fixed by its own condition. So this time the rules came first:

1. A running replica never changes its epoch, except by its own override.
2. A replica's log is always a prefix of the history of its durable term.
3. A replica never discards its log unless another one holds the new history.
4. Two histories never share an epoch.

## What broke them

All but the first and the last were found by reading the code against the rules.

| Rule | Bug | Fix | Scripted test |
|---|---|---|---|
| 2 | Seed 51550 | The stage `DISCARDED` is durable, with the new term, before a file is deleted | `OverrideFailureTest` |
| 2 | The deletion of the directory was not synced, so old files could return under the new term. The simulated disk hid it: it made `rmdir` durable at once | Sync the parent; the simulated disk now loses such a deletion | The same |
| 1, 2 | An empty replica adopted the new term and copied entries before that term was durable. After a crash it held, as committed in the old history, entries that only the override had committed | Empty replicas take the same path as all others | `OverrideDurabilityTest` |
| 2 | A repair source compared the epoch of its last applied entry, once. It served such entries to the old history, and a queued read could return entries from after its own override | Compare the term's epoch, before and after the read | `OverrideDurabilityTest` |
| 3 | If the overriding replica died, a replica that had discarded made the last copy discard too | Such a message only stops the replica | `OverrideTest` |
| 4 | Two replicas overridden without knowledge of each other used the same terms. The result was a halt or a silent divergence | The epoch includes the node id | `OverrideTest` |
| | The survivor, after a reboot, waited for the dead voters until the override's entry had reached a synced segment | That configuration counts as committed when appended | `OverrideTest` |
| | A term query could finish on the voters from before the override | It needs a configuration of the present epoch | `OverrideTest` |
| | After an override of the metadata group, a returning node kept a map of the old history with an equal or higher version | Map versions carry the epoch | `OverrideFailureTest` |
| | The operator got success before the override was durable | Reply when its entry is applied | `OverrideDurabilityTest` |
| | During a move, the leaving replica stayed a learner until the move ended (found by the simulator) | Promote it while it may not be removed | `OverrideFailureTest` |

## Options for rule 4

| Option | Verdict |
|---|---|
| Allocate epochs in the metadata group | That group is often lost together with the shard |
| Wall-clock seconds as the epoch, so that the later override wins | Needs 31 bits; bookmarks and metadata versions have 15 |
| **The next epoch that equals the node id modulo 128** | Chosen. It allows at least 255 overrides per shard |

What remains: two nodes whose ids differ by a multiple of 128 can collide, if neither they nor the coordinating node
heard of the first override. And when nobody heard of it, the higher epoch wins, which may be the earlier override.

## Why the simulator missed them

Its operator overrode only replicas that had seen the last override, never the metadata group, and never with disk damage.
It now does all three. Three of the bugs need a crash inside a window of about one fsync, together with
uncommitted entries on the overriding replica; no random run has been seen to reach them. `OverrideDurabilityTest` holds that
window open by stalling a node's WAL syncs or its background tasks.

This protocol was later replaced by [a fence and a rebuild](fence-and-rebuild.md).

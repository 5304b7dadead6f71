# Bugs found by the simulator and the soak run

| Found by | Bug | Fix |
|---|---|---|
| Simulator, 2 of 500 seeds | After a power loss the commit index of a removal was lost, and recovery waited forever for the removed voter | A voter becomes a learner first; the second entry proves that the first committed |
| Raft's random test, after that fix | A demoted voter alone held the last entry. It vetoed the unanimous election and never campaigned | Learners receive only committed entries |
| Simulator, 2 of 20,000 | A `from=latest` token named the replica's term, not its entry's, after a leader change. The stream ended with `TOKEN_HISTORY_MISMATCH` | Use the applied term |
| Simulator, 1 of 20,000 | **Data loss** with one replica: a move to a silent node was abandoned after it had finished, and the node then deleted the only copy | The destination stays in the placement until Raft has removed it |
| Simulator, 6 of 20,000 | A move deleted the old replica before the new one had backfilled, so retained changes were lost | The old replica stays until the new one holds the retained log |
| The same seeds | A consumer behind changes that no replica holds got `UNAVAILABLE` forever | The leader raises the retention floor, so the consumer gets `TOKEN_EXPIRED` |
| Simulator, 1 of 20,000 | A new metadata voter restarted with a map that did not name it. The group needed its vote, and only a leader distributed maps | Without a leader, nodes offer their cached map to the group's members |
| Reading the code for that one | A node opened a new replica although it could not store the map, and would delete it at its next start | Such a map is not used until it is stored |
| The 300-node rack failure | A dead leader's last append arrived after its connection closed, and cancelled the election for a whole timeout | After a disconnect, only the echo of a later time restores the leader |
| Simulator, 2 of 20,000 | All three replicas installed snapshots in turn. The last copy of older changes lay in a quarantined segment that reached past the log's start, and was not restored | Restore such a segment up to the log's start |
| Simulator, 3 of 40,000 | A bootstrap whose snapshot no replica held got `UNAVAILABLE` for a whole lease | The leader asks all members and answers `TOKEN_EXPIRED` |
| Simulator, seed 1 | The repair budget reserved bytes at one rate and refunded them at another, so a source stayed blocked for 50 s | A rate change rescales the outstanding bytes |
| Simulator, 1 of 20,000 | With one replica, a crash after a moved replica's files were deleted, but before the WAL said so, kept the node from starting | Delete after the WAL record is durable |
| Simulator, 1 of 20,000 | The only holder of an old segment kept offering it although it knew it to be corrupt, so the backfill never ended | Do not offer it; the changes then expire |
| Simulator, 1 of 76,000 | Since a suspected leader's messages no longer cancel a campaign, a replica that they demoted still won, and halted | A campaign ends when the replica may no longer campaign |
| Simulator, 1 of 76,000 | A log recovered from a snapshot alone restarted its offsets at 0, and peers copied them. No quarantined segment then matched, and retained changes were lost | Match by index and term, and rebase the offset |
| Simulator, 1 of 100,000 | Two pre-candidates with different cluster maps each ranked itself first and answered every request with another. Duplication multiplied them until memory ran out | Repeat a request once per log position |
| Simulator, 1 of 100,000 | **Divergence** with one replica: a shard moved back to an earlier node, whose repair stopped at an old configuration with itself as the only voter. It elected itself | A replica that started empty trusts no such configuration until it has been current |
| A scripted test of the documented gap | **Two leaders in one term.** Only the learner received its promotion, and campaigned. A voter voted for it, lost its disk, could not find that term, and voted again | The learner receives its promotion only once a majority of the earlier voters holds it |
| Reading the code for the override simulation | An override was announced before it was durable. Peers discarded their data, and a power loss then undid the override, so its replica would discard the last copy | Send nothing until it is durable |
| Override runs, 1 of 300 | **Data loss.** A move had finished in the old history while its source was overridden. The other replicas discarded their data, and the new map then deleted the only copy | Keep a replica that an override made an indispensable voter |
| Override runs, 2 or more of 6,000 | **Divergence.** Two replicas had copied the log only up to the configuration before the override, and elected one another under it | Campaign only with an entry of the present epoch |
| Simulator, 4 of 8,000 | With a small `repair.rate` a repair took over a minute. Each request reserved a whole chunk, and replies that ended with their segment were far smaller | Reserve the size of recent replies |
| Override runs, seed 17500 | That first fix still deleted the replica once its group had three voters. After a power loss, recovery waited for it forever | Delete it only when a peer's applied configuration shows its removal |
| Override runs, seed 51550 | **Divergence.** A power loss undid half of one replica's discard, while the other had forgotten the new epoch. The two resumed the replaced history | The new term is durable before any deletion. `override.md` has nine related bugs |
| Simulator, seed 83397 | A shard stalled. Both followers needed entries of a corrupt segment of the leader, and the checkpoint that would supersede it needed their acknowledgement | A replica that cannot replace a segment writes a snapshot at its applied index, without a commit. A follower first applies the entries of its own WAL that a peer proves committed, which also saves the retained changes |
| Override runs, seed 56750 | An override on a replica that was still backfilling lost the oldest entries. Only the leader gave them up, 5 s after its own backfill had reached them: a minute after a follower knew | Any replica reports such entries to the leader |
| Reading the code for that one | **Retained changes were lost.** The leader gave up entries that a peer held in quarantined segments, because the backfill of that peer took over 5 s to reach them | A manifest says whether a quarantined segment holds the entry |
| Override runs, 2 seeds | Giving up lost entries needed an answer from every member. A learner without a replica never answered, and its removal waited for the backfill | Only voters must answer |
| Override runs, 1 of 24,000 | An override of the metadata group dropped a recently added node from the map. Nobody told that node, so it kept a stale replica | A node that offers an older map is told the newer version |
| Simulated disk, once it tracked mappings | A recycled snapshot file could be overwritten before its `munmap`. No reader was left, so nothing was damaged | Recycle it after the `munmap` |
| Soak run | With one link cut, two leaders kept their majorities but could not exchange mirrors, so their edges waited for the link | `LinkMonitor` finds the broken link, and `Routes` relays through a third node |
| Soak run | Test ports lay inside the ephemeral range of a machine where it starts at 16384; another restart found a port still bound just after SIGKILL | Read the range; wait up to 2 s for the port |

A wrong fix on the way: letting any replica campaign at once after refusing a candidate with an older log made
two replicas depose each other forever. It now applies only to one that withdrew its first attempt.

The simulator could not find the broken-link stall, because it demands progress only after healing.

One check was wrong. Requiring a finished backfill within the fixed 60 s failed 11 of 20,000 seeds. The four
that were examined were still copying hundreds of 1 KiB segments on the slowest disk. The limit now extends
only while a segment arrives every 3 s, for at most 5 minutes, and for nothing but the backfill. A review found
the first replacement too lenient on those two points.

Two faults were wrong. Overlapping pauses reordered a node's connection events, so it kept a live peer disconnected.
Four seeds applied a refused write, each with a relay and duplication active: the simulator
duplicated relayed batches with the calls inside them, which the transport never does.

The progress check was wrong. Healing ends no pause, and the minority runs of seeds 9520 and 60970 drew pauses of 84 s and
72 s, so the node was still paused when the 60 s progress timeout expired. With the check delayed until after the
pause, both converged. Seed 74390 drew 67 s. The timeout now starts when at most 45 s of any pause remain. A cap on the pauses themselves was
rejected in review, because the product tolerates pauses of any length.

A third fault was wrong. The first model of a busy node lacked the server's pause between cycles, so a loop spun while a
deferred batch waited, and three seeds reported a busy loop. The simulated loop now pauses too (a954d82); no check changed.

## Second reading of those three changes

Read by a model that did not write them.

| Change | Verdict |
|---|---|
| Pauses keep event order (c3c6d54) | As strict. A pause lasts as long as before, and no check changed. The lost orderings, a connect notice overtaking its disconnect, cannot occur: `Peer` reports both under one lock. Loops and messages are still reordered by their own random delays |
| Relayed calls are not duplicated (ba186f3) | Right, and slightly wider than needed. `Platform.send` promises at most one delivery, and `PeerLink` never resends a frame. The change also stops duplicating other messages inside a relayed batch; those are still duplicated on direct links and reach the same handlers |
| The backfill's timeout (d49c1c6, ba186f3) | Weaker in one intended respect: a backfill that advances may take 5 minutes more. Everything else must still settle in 60 s, except a move whose destination is backfilling. Progress is summed over the cluster, so a stuck backfill is reported only when the others end; it is still reported. Accepted |

A fourth change: seed 54340 waited for the log of an override that a power loss had undone. The observer now takes the epoch
from the applied entry, not from the replica's term. A model that did not write it found it as strict: the comparison of entries
is unchanged, and a lasting override still advances the epoch with its first entry.

Seed 28390 of the override runs at b8eb11b ended with an unfinished move and backfill. A traced replay shows no stall:
the backfill advances throughout and ends at 84 s. But the override had made the move's leaving replica a learner, and nothing
promoted it, so the timeout at 72 s was not extended. With only the change of 240053e9, the seed passes.

# How runs of a restore exclude each other

Problem: a restore that was repeated after a crash in the founding skipped archived entries, and two overlapping ones emptied all nodes. `RestoreRunTest` puts a crash or a second run at each step.

## An interrupted founding

| Option | Verdict |
|---|---|
| Store the map first, and append the founding entries at the next start | The crashed node would complete the old run by itself, at the old time, beside nodes that never got `Init`. The operator's repetition would be refused |
| Truncate the logs to the archived end | Segments have no such operation, because they hold only committed entries |
| Discard the logs that have founding entries, and the WAL (built) | The file `restore` names each archived end until the map is stored, and no replica runs before. It costs a second transfer to one node, after a crash within milliseconds |

## Overlapping runs

Checking the staged state in `Init` is not enough: the second run could take over the other nodes while the lowest one founds the first run's cluster.
So a run begins on the lowest node, which also gets `Init` first. That still failed when a run was paused after that call, and reached the others once a second run had founded the cluster.
The lowest node therefore numbers the runs, and the others refuse a lower number. Two overlapping runs with different lowest nodes have no common arbiter, so each node belongs to the last run that began on it before it had a map.

## A repetition without the lowest node

The lowest node may die after it has stored the map. A repetition without it took the others over, and then failed on the reservation of `PrepareInit`. When that node returned, they joined its cluster and deleted their files.

| Option | Verdict |
|---|---|
| Check the reservation before the sessions | The same loss follows after its minute, if the repetition is interrupted |
| Refuse a run without the lowest node of a prepared one | A dead node would block the promotion for good |
| A node that was taken over ignores the earlier run's map, and a restore need not wait for the reservation of another (built) | The repetition succeeds at once. The node that returns is in another cluster, and must be emptied |

## The old primary

A promotion cannot fence the primary. It is needed when the primary's region is unreachable, and a primary that is cut off cannot tell a promotion from an outage of the archive.
To be safe it would have to refuse writes whenever it has not reached the archive for a lease, which makes every write depend on the backup.

| Option | Verdict |
|---|---|
| A marker in the archive, which the archiver passes to the primary | Works only while the archiver reaches both. It needs write access for the promotion, and a drill would stop production |
| Refuse the promotion while the archive shows new changes (built) | Covers the same case without either. It waits 2 s if the archive's end is under 10 s old, and misses a primary without a change in that time |

`RestoreRunTest.primaryRefusesWritesAfterAPromotion` is the expected failure for the rest.

A second reader's verdict: this argument holds only if the primary must keep serving without the archive. Otherwise a lease would fix it, so it is a trade-off and no proof that a fix is impossible.
The condition is P5: a shard with a majority continues. A lease would also not stop a primary that was suspended with its clocks. None was built.
Also, the promotion's check is skipped with `--until`.

## An outdated copy

A copy that was never updated has the bytes that the archive had at that earlier time, so no reader of it alone can tell; the command prints that time.
That argument overlooked the standby, whose nodes may hold later entries. The promotion deleted them, and now refuses.

## Versions of two restores

Two restores of one archive had the same epoch, so the same version could name different writes. Recording the epoch in the archive needs write access, and 15 bits are too few for a time.
The epoch is now random within a 32nd of the remaining ones, so two first restores collide once in 1,024.

## A repair in a restored cluster

A repaired metadata replica may install a snapshot from before the final entry, with the old credentials and map. By reading, no node uses them:
`MetadataSync` offers a replica's values only if its applied entry has the epoch of its term, and a replica gets a snapshot only after it has the restored cluster's term.

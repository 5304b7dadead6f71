# Which nodes may vouch for their credentials

A revocation is acknowledged once a majority of the nodes has it, and a node that is cut off from the metadata group honors tokens while a majority has its cache.
That is safe only if no node forgets. The first rule marked a node that had noticed a loss. Testers found three losses that it did not notice, and a fourth was documented.

| Option | Outcome |
|---|---|
| Write the marker earlier, and a WAL frame for each change of `metadata` | Reasoned. Covers two cases, but not a restore across a reboot |
| Distrust every start | Reasoned. Safe, but `force-leader` would revoke all tokens after any restart of its survivors |
| Count rebooted nodes only in a quorum of over two thirds | Reasoned. Keeps tokens working after a power loss with a dead metadata voter, but fails with two restored disks, and needs the marker too |
| Keep the confirmed digest beside the WAL's witness, and vouch only if the loaded cache matches it | **Chosen.** One positive proof replaces the marker. No format or message changes. 150 seeds of `CredentialSimulation` pass without the exemption for restored disks |

The cost is availability after reboots. If the metadata group waits for `admin confirm-disk` and the nodes that were not rebooted are no majority, no token is honored until the
operator restarts one node with `security.allow_unconfirmed_recovery`, which now covers that command. A `force-leader` of the metadata group revokes the other tokens in the same case.

## Majorities of different maps

Majorities of maps that differ in two nodes [need not intersect](bugs/outdated-map-confirms-revoked-token.md). A majority that is dead cannot be told from one that is cut off,
so either the revocation or the second membership change must wait for it, unless the operator declares it lost.

| Option | Outcome |
|---|---|
| A stored list of credential voters that follows the map in single steps | Reasoned. Membership never waits, but a dead majority of the list, or its removed nodes, block every later revocation. New stored state |
| The revoking node remembers earlier maps | Reasoned. A restart or a new node forgets them |
| A node is added or removed only once a majority answers the poll | Tried. A node whose full disk has refused the new map counts, and returns to the old one after a restart |
| The same, with the version of the last membership change in the digest | **Chosen.** The rules for durability and witnesses then cover the map too. No new state or message. The version is used, and not the node ids, because a set can recur |

After `force-leader` on a minority, the lost nodes must be removable without their majority. The check is off while the plan's members are no majority of the map, which can last.
Ending that takes a record of which lost nodes have returned.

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

Majorities of maps that differ in two nodes [still need not intersect](bugs/outdated-map-confirms-revoked-token.md).

# With tokens, dead nodes could not be removed once they were half of all nodes

- Found by: independent tester (model). No release had it.
- Showed as: With one data node and one dead index node, `admin remove-node` got `UNAVAILABLE`, although every group had all its replicas.
- Cause: A removal waits until a majority has [confirmed the last membership change](outdated-map-confirms-revoked-token.md). The drain before it counted as such a change, and a node forgot each confirmation at its restart.
- Fix: Only the set of nodes needs the confirmation, and the metadata group records it.
- Test: `RevocationPartitionTest.deadNodeIsRemovedWhileMostNodesAreDown`.
- Cost: A second change is still refused if most of the remaining nodes are down.

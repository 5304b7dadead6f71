# An emptied member kept tokens valid after the loss of the metadata group

- Found by: the author, by reading.
- Showed as: Not seen in a run. With a lost node restarted empty, the members were half of the nodes, so no token was revoked.
- Cause: The rule counted members, not caches.
- Fix: A member with a replica that started empty is not counted.
- Test: `MetadataRebuildTest.revocationThatOnlyLostNodesKnewStaysInEffect`.

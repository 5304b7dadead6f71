# Aborting an index build inside a hub's list stalled an event loop

- Found by: independent tester (model), by reading the code.
- Showed as: Dropping a part that had loaded 100,000 edges of one list allocated and filled 1.7 MB of identities on the dropping loop. The time grew with the list.
- Cause: `PartWriter.drop` finished the open list like any other, and a list above 16,384 edges gets an identity for each edge.
- Fix: An abandoned load only links the list to its owner, which is all that the release needs.
- Test: `PartMemoryTest.dropInsideALongListBuildsNoIdentitiesAndReleasesEverything`.

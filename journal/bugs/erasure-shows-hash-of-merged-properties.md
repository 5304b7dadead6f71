# An erasure shows a hash of the properties of a keyless `MERGE`

- Found by: an independent tester (model), by reading `MergeKeys` beside the page on erasure, and confirmed on a node.
- Showed as: after `MERGE (:card {pan: '4111111111111111'})` and an erasure, the change has no `before`, but its key is an XXH3 hash of that number. The manual said that data in properties is safe.
- Cause: the key is derived from the pattern, so that concurrent merges conflict. It also outlasts a `REMOVE` of the property. No release has this behavior.
- Fix: only in the manual, which now names the case and advises a key of one's own. A salt would have to be a secret that all nodes share and that survives restores. A shorter hash would let the delete of an unrelated node cause a duplicate.
- Test: none, because the behavior is unchanged.

# An erasure shows a hash of the properties of a keyless `MERGE`

- Found by: an independent tester (model), by reading `MergeKeys` beside the page on erasure, and confirmed on a node.
- Showed as: after `MERGE (:card {pan: '4111111111111111'})` and an erasure, the change has no `before`, but its key is an XXH3 hash of that number. The manual said that data in properties is safe.
- Cause: the key is derived from the pattern, so that concurrent merges conflict. It also outlasts a `REMOVE` of the property.
- Fix: from feature level 2, the key is an HMAC with [a secret of the cluster](../merge-without-key.md#the-secret). Keys that 0.4.0 has derived stay as they are.
- Test: `ConcurrentWriteTest.derivedKeysDependOnTheSecretOfTheCluster`.
- Cost: the cluster's first keyless `MERGE` needs the metadata group.

# A node with a full disk confirmed a revocation that it had not stored

- Found by: the author of the credential runs, by reading; reproduced by an independent tester (model).
- Showed as: After a restart, the node formed a majority with three partitioned nodes, and all four accepted the revoked token.
- Cause: `MetadataSync` uses a cache that it cannot store, and never retried the store. That cache counted towards the revocation's majority.
- Fix: A node counts only while its credentials are those on its disk, and retries a failed store every second.
- Test: `RevocationPartitionTest`. `CredentialSimulation` no longer exempts this case. After an undetected restore it exempts only the tokens whose revocation the node lacks, instead of all tokens for the rest of the run.

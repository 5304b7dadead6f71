# A restored cluster had elements that violated its schema

- **Found by:** suspected by the author, and reproduced by an independent tester (model).
- **How it showed:** while the archiver could not read one shard, the archive ended with a new schema, but without the write that had corrected the data for it. While it could not read the metadata group, it ended with the old schema and a write that only the new one permits.
- **Cause:** a cut ordered only mirrors. The metadata group advanced independently of the shards.
- **Fix:** two more dependencies in `EntryDependencies`. A shard's copy of a revision follows its decision, and the acceptance of a validated schema follows each shard's preparation. `SchemaState.validationEpoch` marks that acceptance, and keeps a shard that was rebuilt since from blocking the cut.
- **Rejected:** a new validation after the restore, which would drop the schema if it fails. One cut for a revision in all groups, which deadlocks with a mirror from a shard that has the revision to one that does not.
- **Test:** `ArchiveTest.cutLacksAValidatedSchemaUntilItHasTheCorrectionOfTheData` and `cutLacksAWriteUntilItHasTheSchemaThatPermitsIt`.

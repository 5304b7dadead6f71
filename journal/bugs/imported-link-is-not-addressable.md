# An imported link was not the edge that requests name

- Found by: independent tester (model).
- Shown by: a put without a key doubled an imported link, and its erasure left it.
- Cause: the import always derived a key.
- Fix: `--empty-key`, which a first keyless import mentions. It is not the default, because it would merge payments between two accounts.
- Test: `ForeignSyntaxImportTest.emptyKeyOptionGivesLinksTheKeyOfAPut`.
- Cost: none.

# The header option id-type was ignored

- Found by: independent tester (model).
- Shown by: `customerId:ID{id-type:long}` stored a string.
- Cause: any option was accepted, and only two were read.
- Fix: `id-type` is applied, and an unknown option refuses the file.
- Test: `ForeignSyntaxImportTest.neo4jIdTypeIsAppliedAndAnUnknownOptionIsRefused`.
- Cost: a property that an earlier import stored as a string needs `--type`.

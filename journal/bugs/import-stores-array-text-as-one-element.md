# An array in another syntax became one string element

- Found by: independent tester (model).
- Shown by: `["vip", "flagged"]` in a `list<string>` column was stored as one element.
- Cause: any text is a valid element of the `;` syntax, which the user had not asked for.
- Fix: a bracketed field refuses the file until `--type` chooses. Parsing it was rejected, because `[::1]` and a GUID in braces are real elements. Neo4j columns that the schema retypes get the checks of mapped columns.
- Test: `ForeignSyntaxImportTest.bracketedTextInAStringArrayNeedsAType`, `PolicyImportIT`.
- Cost: such files need an option.

# Legal statements exhausted the heap

- Found by: two independent testers (models).
- Showed as: `OutOfMemoryError` from one Bolt record of 2 GB, from 80 cached plans of 12 MB, and from three statements that collected properties with long names.
- Cause: a record was encoded before it was charged. A plan was weighed by the length of its text. The estimate of a value omitted map keys, labels, the keys of endpoints, and the second byte of characters outside Latin-1.
- Fix: a large record is measured, checked against the statement's limit and charged, and only then allocated. Plans are measured by walking their objects, the cache takes 1/32 of the heap, and a running statement is charged for its plan. The text's length bounds the operands of nested comparison chains. The estimate counts all text. Native responses are charged from their arrival, and elements while they are decoded.
- Test: `BoltSessionTest.recordIsEncodedOnlyWithinTheMemoryLimit`, `StatementCompilerTest.cacheIsBoundedByTheSizeOfThePlans`, `BudgetTest.estimateIncludesNamesIdentitiesAndWideCharacters`, `DecodingBudgetTest`.
- Cost: a record above 64 KiB is encoded twice. Fewer elements with long names or keys fit the limit of a statement.

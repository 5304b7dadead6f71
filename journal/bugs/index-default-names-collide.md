# Two property indexes had the same default name

- Found by: an independent tester (model).
- Showed as: the indexes on `a_b`.`c` and `a`.`b_c` were both `a_b_c`, and `DROP INDEX` refused that name.
- Cause: nothing compared a default name with the other names.
- Fix: a schema with two indexes of one name is refused, and `CREATE INDEX` without a name appends a number.
- Test: `IndexLookUpTest.indexesWithOneDefaultNameGetDifferentNames` and `schemaWithTwoIndexesOfOneNameIsRefused`.

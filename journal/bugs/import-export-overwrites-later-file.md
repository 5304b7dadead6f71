# An export overwrote a vertex file that followed it

- Found by: independent data tools tester (model).
- Shown by: `import graph.jsonl corrections.csv` kept the old value.
- Cause: all vertex files were sorted before exports.
- Fix: no file moves past an export.
- Test: `ColumnTypeImportTest.exportKeepsItsPositionAmongTheFiles`.
- Cost: a progress file of 0.2.0 for several files with an export is refused, because the row order differs.

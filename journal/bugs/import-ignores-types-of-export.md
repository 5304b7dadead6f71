# The types of an export were not compared with the other files of the command

- Found by: independent tester (model).
- Shown by: `raftgraph import graph.jsonl nodes.csv`, where the export has the integer property `value` and the Neptune file has an untyped column `value`. The exit code was 0, and the property had the values 97 and "98". Release 0.2.0 has the bug too.
- Cause: the analysis parsed only an export's header and trailer.
- Fix: `ExportSource.collectTypes` reads the types of the valid rows, and a column that conflicts with them is refused, wherever the export is in the command. These types are kept apart from the stored ones: in one set they would have ended the search of the cluster, and hidden a conflict with it.
- Test: `StoredDataImportIT.columnThatConflictsWithAnExportOfTheCommandIsRefused` and `invalidRowOfAnExportCausesNoTypeConflict`.
- Cost: one more pass over an export, only if the command has a file with property columns.
- Not changed: an export is not compared with the cluster or another export. It may itself have several types for a property, and no option converts its values.

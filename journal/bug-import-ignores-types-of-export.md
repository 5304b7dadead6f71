# The types of an export are not compared with later files of the command (open)

- Found by: independent tester (model).
- Shown by: `raftgraph import graph.jsonl nodes.csv`, where the export has the integer property `value` and the Neptune file has an untyped column `value`. The exit code is 0, and the property has the values 97 and "98". With two commands the second is refused. Release 0.2.0 has the bug too.
- Cause: `ImportAnalysis.createSources` passes `KnownTypes` only to tables. `ExportSource` adds no types.
- Open: no fix was attempted. The analysis parses only an export's header and trailer. A fix has to parse all rows, skip the invalid ones, and still search the cluster, which `KnownTypes` omits for a property that has a type. Importing the export with its own command avoids the bug.
- Test: `StoredDataImportIT.columnThatConflictsWithAnExportOfTheCommandIsRefused`, an expected failure.

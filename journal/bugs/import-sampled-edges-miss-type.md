# An undeclared edge property got a second type

- Found by: independent tester of import and export (model).
- Shown by: `mcc` was an integer on an edge between vertices outside the file, and the next import stored `0742` as a string. Release 0.3.0 refused that.
- Cause: the importer read only the newest 100,000 edges of a few hundred vertices.
- Fix: it searches all edges of the label with `SearchEdges`, until each property has a value. The sample is deleted.
- Test: `StoredDataImportIT.typeOfAnEdgeBetweenOtherVerticesIsFound` and `typeBeyondTheWorkBudgetOfAReadIsFound`; `EdgeSearchTest`.

# A repeated import doubled a merged edge that had an added property

- Found by: independent import tester (model).
- Shown by: `a,b,12.50` was imported, then `a,b,12.5` with `--equal-values merge`. After an application had added a property to the edge, the same command created a second edge. The key that `separate` allocates for a JSON decimal had the same defect.
- Cause: such an edge does not have its row's key, so each import finds it by a hash of its values. That hash covered all stored properties.
- Fix: it covers only the properties that are columns of a file with the edge's label.
- Test: `StoredDataImportIT.mergedRowKeepsAnEdgeThatHasAnAddedProperty` and `separatedDecimalKeepsAnEdgeThatHasAnAddedProperty`.
- Cost: an added property cannot be distinguished from a column of an earlier file. A new row that equals a stored edge from a file with more columns is therefore refused until `--equal-values` decides; it used to become a second edge.
- Open: the row is still doubled if the application changes the timestamp or a property that is a column (`mergedRowKeepsAnEdgeThatHasAChangedValue`, an expected failure). The stored data then equals that of an edge from a different row, so no comparison can decide. A merge would have to store the second row's hash with the edge.

# An import skipped the type check of a label or column outside the row sample

- Found by: independent import tester (model).
- Shown by: `merchant.mcc` was stored as an integer. A Neptune file with `mcc:String` and one merchant among 10,000 rows was imported with exit code 0, so the property had two types.
- Cause: `ColumnLabels` took the labels, and the columns of each label, from fewer than 2,000 sampled rows.
- Fix: a further pass over a Neptune or Neo4j file adds the first valid row of each pair of a label and a column. The first pass cannot do it, because a row's validity depends on the complete label index.
- Test: `StoredDataImportIT.typeOfAVertexLabelOutsideTheSampleIsChecked` and `typeOfAnEdgeLabelOutsideTheSampleIsChecked`.
- Cost: such a file is read once more if it has property columns and exceeds the sample. Each label that was missed before costs a type search, and each pair up to one row of heap.

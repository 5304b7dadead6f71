# A column that set no property caused a type conflict

- Found by: developer (model).
- Shown by: a Neptune file was refused because of a stored type, although the rows with that label had only `NULL` in a `code:Int` column. So was a file with one label and an empty `code` column.
- Cause: `ColumnLabels` had its own definition of a value, which counted `NULL` in every column. It also gave all columns to a file's only label, which is needed only with `--vertices` and `--edges`, where it sees just a sample.
- Fix: the check and the conversion share `ValueParser.hasValue`. The header of a Neptune or Neo4j file fixes every type, so the result does not depend on the stored types.
- Test: `StoredDataImportIT.nullWordCausesATypeConflictOnlyInAStringColumn` and `emptyColumnOfASingleLabelFileCausesNoTypeConflict`.
- Cost: None.

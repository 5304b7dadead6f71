# A file with more than 256 properties could not be imported

- Found by: independent data tools tester (model).
- Shown by: `LIMIT_EXCEEDED` before the first row.
- Cause: one read for the stored types named all columns.
- Fix: the names are split over several reads, and overlong ones are left to row validation.
- Test: `StoredDataImportIT.fileMayHaveMoreColumnsThanOneReadNames`.
- Cost: None.

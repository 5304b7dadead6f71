# A JSON column of only `""` replaced stored numbers

- Found by: independent data tools tester (model).
- Shown by: `risk: 97` became `risk: ""`.
- Cause: a column without other values skipped the search for stored types, and defaulted to string.
- Fix: it takes the stored type, in which `""` sets nothing.
- Test: `StoredDataImportIT.emptyJsonStringsKeepStoredValuesOfOtherTypes`.
- Cost: None.

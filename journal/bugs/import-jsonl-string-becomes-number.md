# JSON strings such as "02134" became integers

- Found by: independent data tools tester (model).
- Shown by: a column of mostly numbers stored 2134.
- Cause: only JSON numbers were checked for leading zeros, dialing codes and bare exponents.
- Fix: strings that look like numbers get the checks of CSV.
- Test: `ColumnTypeImportTest.jsonStringsThatAreCodesStayStrings`.
- Cost: None.

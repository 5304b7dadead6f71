# JSON decimals were rewritten in keys and strings

- Found by: independent data tools tester (model).
- Shown by: the id `12345678.0` became the key `1.2345678E7`.
- Cause: the text came from `Double.toString`.
- Fix: the text comes from the token. Derived keys still hash the normalized number, also in [string columns](import-jsonl-decimals-share-key.md).
- Test: `ColumnTypeImportTest.jsonDecimalsKeepTheirText`.
- Cost: a line with a decimal is tokenized twice. Keys that were rewritten earlier differ from the right ones.

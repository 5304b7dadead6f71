# The JSON numbers 1.1 and 1.10 in a string column had one derived key

- Found by: review of the import fixes (model).
- Shown by: the row of a second command overwrote the edge of the first.
- Cause: the string kept its spelling, but the key hashed the normalized number.
- Fix: a string column hashes the text. Hashing the text of every column would have changed stored keys of numeric columns too. A row still finds its edge after a correction from `double` to `string`.
- Test: `StoredDataImportIT.jsonDecimalsOfAStringColumnHaveDistinctKeys`.
- Cost: one more pass over a keyless JSON Lines file, because the hash needs the types. Such a row gets a second edge if 0.2.0 stored `1.10` as the string `1.1`, which cannot be told from a real `1.1`. So does a type correction from `string` to `double`, and one to `string` if the row is excluded from matching or has a decimal in another string column.

# A column became a second property in another letter case

- Found by: independent tester (model).
- Shown by: with the header `ID,riskScore`, the declared `riskScore` kept its value and `riskscore` appeared.
- Cause: names were converted to lower case without regard to the schema or the stored data.
- Fix: `PropertyNames` takes the declared spelling, or else a stored one. Only the header's spelling and its lower case can be searched for.
- Test: `PolicyImportIT.schemaDecidesTheSpellingAndTheSyntaxOfAColumn`, `StoredDataImportIT.columnKeepsTheSpellingOfAStoredProperty`.
- Cost: a second scan for a new, undeclared property whose header has capitals.

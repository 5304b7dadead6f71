# Applying the output of `schema show` renamed a property

- Found by: independent tester (model).
- Showed as: A name with U+0085 came back with a space, so the original property lost its type.
- Cause: The name was printed without quotes, where YAML folds that line break.
- Fix: `SchemaFile` quotes each name that has a control character.
- Test: `SchemaIT.applyAcceptsWhatShowPrintsForAnyNames`.

# A file without a header was split at the wrong delimiter

- Found by: independent data tools tester (model).
- Shown by: `a0;1000,10` with `--columns id,balance` gave the key `a0;1000`.
- Cause: the comma won a tie silently.
- Fix: the file is refused if a second delimiter fits at least 75% as many lines. `--delimiter` decides.
- Test: `ColumnTypeImportTest.fileWithoutAHeaderThatFitsTwoDelimitersIsRefused`.
- Cost: such files need the option.

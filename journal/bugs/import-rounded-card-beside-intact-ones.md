# The check for rounded keys missed rounded cards and refused intact ones

- Found by: independent tester of import and export (model).
- Shown by: one intact card number hid all rounded ones of its column. Valid cards with the check digit 0, zero-padded keys, and hexadecimal keys that happened to have only digits were refused.
- Cause: the check used only the last digit.
- Fix: `LongKeys` also uses the Luhn check digit, and takes a long key with a letter or a leading zero as proof that the column is text. Rounded keys beside intact ones that are no card numbers stay undetected.
- Test: `IdentityImportTest.roundedCardNumberBesideIntactOnesIsRefused`, `cardNumbersWhoseCheckDigitIsZeroAreAccepted` and `longKeyThatOnlyTextCanHoldShowsThatItsColumnIsNotRounded`.

# Common masks, and one stray key among rounded ones, still merged vertices

- Found by: review of the key checks with realistic columns (model).
- Shown by: `*1234`, `DE89XXXXXXXXXXXXXX3000`, `Visa XXXX-1234`, `192.168.*.*`, `XXX-XX-XXXX` and `[REDACTED]` were imported as keys. So were 1,000 rounded cards beside one mistyped card or one `0000000000000000`.
- Cause: a mask needed three asterisks, or four X among digits, spaces and hyphens. A single long key that was neither rounded nor a card turned the check for rounding off.
- Fix: `MaskedKeys` has a few masks that count in any text, and shorter ones that count among digits and separators. A column is refused if it has over ten distinct rounded keys for each arbitrary one; random numbers have one for nine.
- Not fixed: `xx1234` and `jxxxx@example.com` look like ordinary keys. Intact long keys that all end with 0, such as microsecond timestamps with a resolution of 1 ms, need `--verbatim`.
- Test: `IdentityImportTest.damagedKeyIsRefusedInEveryFormatUnlessItsColumnIsVerbatim` and `oneOtherKeyDoesNotHideAColumnOfRoundedKeys`. Columns of 200,000 random cards, UUIDs, IBANs, addresses, and hexadecimal, base-36, base-62 and Snowflake ids were accepted.

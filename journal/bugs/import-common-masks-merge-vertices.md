# Common masks, and one stray key among rounded ones, still merged vertices

- Found by: review of the key checks with realistic columns (model).
- Shown by: `*1234`, `DE89XXXXXXXXXXXXXX3000`, `Visa XXXX-1234`, `192.168.*.*`, `XXX-XX-XXXX` and `[REDACTED]` were imported as keys. So were 1,000 rounded cards beside one mistyped card or one `0000000000000000`.
- Cause: a mask needed three asterisks, or four X among digits, spaces and hyphens. A single long key that was neither rounded nor a card turned the check for rounding off.
- Fix: `MaskedKeys` has a few masks that count in any text, and shorter ones that count among digits and separators. A column is refused if it has over ten distinct rounded keys for each arbitrary one; random numbers have one for nine.
- Later fix: `xx1234` and `jxxxx@example.com` refuse a column in which most sampled keys look so; one such key cannot, because about five in a million random base-36 ids of six characters have that form. Five rounded keys that outnumber the arbitrary ones refuse a column. The 32 shortest sampled numbers are looked up with other leading zeros.
- Not fixed: two keys that end with 0 beside one that does not, as 2.8% of all intact columns of three keys have at least two. Lost zeros are missed if the sample has no such key, or the intact key is not stored. Intact long keys that all end with 0, such as microsecond timestamps with a resolution of 1 ms, need `--verbatim`.
- Test: `IdentityImportTest.damagedKeyIsRefusedInEveryFormatUnlessItsColumnIsVerbatim` and `oneOtherKeyDoesNotHideAColumnOfRoundedKeys`. Columns of 200,000 random cards, UUIDs, IBANs, addresses, and hexadecimal, base-36, base-62 and Snowflake ids were accepted.

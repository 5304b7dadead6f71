# Page tokens of 0.1.0 were refused with an `in` or `or` filter

- Found by: independent upgrade tester (model).
- Showed as: `INVALID_ARGUMENT` for the next page after the upgrade.
- Cause: The checksum covers the encoded query, and both fields got new numbers.
- Fix: `PageToken` also accepts the checksum of `LegacyQueryEncoding`.
- Test: `ReleasedPageTokenTest`.

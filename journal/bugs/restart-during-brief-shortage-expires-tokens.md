# A restart during a brief lack of disk space expired tokens

- Found by: independent deletion tester (model).
- Showed as: 900 of 3,300 changes expired in a shortage of 17 s.
- Cause: A new `AutoSizeLimit` took its first sample for a shortage of 10 minutes.
- Fix: A replica that opens during a shortage has no automatic limit until the space suffices or 10 minutes have passed.
- Test: `AutoSizeLimitTest`. Its case of an oversized log expected the bug, and now checks the same values after the delay.

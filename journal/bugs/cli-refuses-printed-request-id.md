# The CLI refused a value that starts with "-h"

- Found by: independent client tester (model).
- How it showed: `--request-id=-hQm3...`, which it can print itself, was a usage error.
- Cause: picocli takes even an attached value for an option.
- Fix: That check is off if an argument has such a value. Otherwise it stays, so that an option with a missing value does not consume the next one.
- Second fix: With such a value, `--request-id --delete` took `--delete` as the id, so a delete became a put. `Main` now refuses a separate value that names an option.
- Test: `MainTest.attachedValueMayLookLikeAnOption` and `attachedValueDoesNotHideAMissingValue`.
- Cost: None.

# The audit log never rotated in a locale with other digits

- Found by: independent tester (model), by reading the code's assumptions about the JDK.
- Showed as: Under `ar_EG`, one file grew to 2.5 MB with `audit.size: 1MiB`.
- Cause: Its number was formatted in the default locale, and the listing matched only ASCII digits.
- Fix: The name uses `Locale.ROOT`, and so does all formatting of the `raftgraph` command.
- Test: `AuditFilesTest`.

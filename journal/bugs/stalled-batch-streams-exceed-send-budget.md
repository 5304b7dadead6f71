# Unread results of `Batch` streams bypassed the limit of the node

- Found by: independent transport tester (model).
- Showed as: 400 streams that read nothing held 1.5 GiB, with a limit of 256 MiB.
- Cause: A stream was charged only after 4 MiB were unsent.
- Fix: It is charged after 64 KiB, and counts the 4 MiB at which it stops reading by itself.
- Second find: An independent tester of fixes (model) reached 1.5 GiB with results just below 4 KiB, which were never refused. They are now, on a stream with 1 MiB unread (`unreadSmallBatchResultsOverloadTheirStream`). Its errors can still take about 10 MB.
- Test: `UnreadResponsesIT.fewUnreadResultsOfManyBatchStreamsOverloadTheNode`.
- Cost: A stream whose output never falls below 64 KiB pauses its input once per 4 MiB, until it does.

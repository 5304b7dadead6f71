# `stream --from earliest --resume-file` skipped changes after an early failure

- Found by: independent tester (model).
- Showed as: The first run ended before its first save. The second started at a later `earliest`, and its output jumped from sequence 16 to 12,001. In another case the snapshot was released while the file still pointed into it.
- Cause: Only `latest` and times were resolved to tokens before the output began. The file was saved by a loop of its own, which the release of a snapshot did not wait for.
- Fix: `TokenSaver` saves a shard's first token before the shard's first line is written, and the consumer's flush includes the save.
- Rejected: Resolving `earliest` with a separate subscription, as for `latest`. That subscription releases the pin which gives the consumer its distance from retention.
- Test: `StreamOutputIT.firstRunFromEarliestSavesAShardsStartBeforeItsFirstLine`.

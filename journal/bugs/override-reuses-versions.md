# After a `force-leader` that lost writes, a stale `expected_version` could match

- Found by: core tester (model).
- Showed as: A write with the version of a lost change succeeded on another value.
- Cause: The new history repeats sequences, and a version was a sequence.
- Fix: A version is the sequence plus 2^38 per epoch (`OverrideState`). Rows and edge changes already stored their versions, so only
  the vertex change needed a field. An earlier entry here guessed wrongly that every read path would change. A jump of the sequences
  would have broken "rises by exactly one", on which consumers detect gaps.
- Open: If the survivor holds an uncommitted entry of a deposed leader, the override commits it with its old versions, which the
  lost majority may have given to other writes. The survivor has the same log if the entry was saved and acknowledged with version v. A write with
  `expected_version` v must succeed in that execution and fail in the other, so no rule at the override is right in both. Logging the element again would fail
  true conditions and stream surviving changes twice (P9) after almost every override under load. An offset per term would separate the versions, but it breaks
  the documented equality of version and sequence in every cluster, on which consumers of the released versions rely.
- Test: `MirrorOverrideTest`, with the open case as an expected failure.
- Cost: In an overridden shard, versions take 6 to 8 bytes and differ from sequences.

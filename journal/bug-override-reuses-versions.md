# After a `force-leader` that loses writes, a stale `expected_version` can match

- Found by: core tester (model).
- Showed as: A write with the version of a lost change succeeded on another value.
- Cause: The new history repeats sequences, and a version is a sequence.
- Fix: Open. The survivor cannot know how many sequences were lost, so a version from the lost history and one from the new are
  the same request. They can differ only if sequences jump at an override, or if versions stop being sequences. The first breaks
  "rises by exactly one", on which consumers detect gaps; the second changes every read path and the stored in halves.
- Test: `MirrorOverrideTest`, as an expected failure.

# A copy took a keyless row for a stored one with equal values

- Found by: a developer (model), by reading the code.
- Showed as: in an exported copy, a row with `2.8` was unchanged beside one that was imported with `2.80`, while the original cluster stores both.
- Cause: the copy lacks the secret of the stored keys, so it compared values.
- Fix: such a match is refused unless `--match-copied-rows` confirms it.
- Test: `BatchImportIT.copyOfTheClusterStillNeedsABatchAndHasTheSameKeys`.
- Cost: an exact repeat of a batch in such a copy needs that option.

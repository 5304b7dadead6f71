# A list of only commas selected everything

- Found by: independent tools tester (model).
- Showed as: `--step out:,` was accepted as a step without labels. So was `,` for `--labels`, `--operations` and `--shard`, also in `group reset`.
- Cause: `String.split` drops trailing empty items, and an empty list means all.
- Fix: Such a value is a usage error in `--step` and in every option with a separator. A comma after an item stays accepted.
- Test: `EmptyListTest`.
- Cost: None.

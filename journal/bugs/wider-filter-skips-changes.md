# A token that was resumed with a wider filter skipped changes

- Found by: reviewer of the promises (model).
- Showed as: A stream with `labels=card` passed an account's change. Its token, resumed without a filter, got neither that change nor an error.
- Cause: Tokens named no filter.
- Fix: [They carry its digest](../filters-in-tokens.md), and another filter gets `CONDITION_FAILED` unless the request has `update_filter`.
- Test: `OpenStreamIssueTest.widerFilterIsRefusedUnlessItIsAnUpdate`, `tokenOfASnapshotRowNamesTheFilter`.
- Second find: An independent tester (model) showed that the first fix missed the tokens of a group, and read that it missed streams from before the finalization (`tokensOfAGroupNameItsFilter`, `openStreamNamesItsFilterAfterTheFinalization`).

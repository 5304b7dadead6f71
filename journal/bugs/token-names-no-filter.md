# A token that an application stores names no filter (open)

- Found by: developer (model), beside [the same mistake in groups](group-filter-mismatch-skips-changes.md).
- Shows as: A stream that resumes from a filtered stream's token with a wider filter does not get the changes that the first filter dropped, and no error.
- Cause: A token holds a position only.
- Not fixed: A digest of the filter would fit the token's last field, from feature level 2, and a mismatch would get `TOKEN_INVALID`. But a digest cannot tell a narrower filter from a wider one, and the manual allows both. So the refusal needs a request field that accepts the new filter, in both clients and the command line, and every place that builds a token must keep the digest. That was not built.
- Test: `OpenStreamIssueTest.widerFilterIsRefusedOrGetsTheDroppedChanges` is an expected failure.

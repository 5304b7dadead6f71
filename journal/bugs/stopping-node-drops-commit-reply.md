# A stopping node left a Cypher commit unanswered

- Found by: an engineer (model), by reading the code.
- Showed as: a commit that waited for a majority outlasted `node.shutdown_timeout`, and its connection closed without a reply. The Java and JavaScript drivers repeat such a transaction, and the first one may still commit.
- Cause: a commit retries for the statement's timeout of 30 s, and the node waited for 10 s.
- Fix: at the timeout, each running commit reports an unknown outcome, which no driver retries. The node waits up to 2 s more for those replies.
- A related case: an auto-commit statement that had committed could fail with a `ClientError` while its records were unread, as after an idle timeout. That is now a `DatabaseError`.
- Test: `LostCommitReplyIT`, `BoltSessionTest.failureAfterAnAutoCommitIsNoClientError`.
- Remaining: a crash or a broken connection between `COMMIT` and its reply. Bolt has no transaction id, so the repetition equals a new transaction with the same statements. The Java driver 6.3 retries `ServiceUnavailableException` and `SessionExpiredException`, and the JavaScript driver the codes of those names, also from a commit. The Python driver raises `IncompleteCommit`, which it does not retry.

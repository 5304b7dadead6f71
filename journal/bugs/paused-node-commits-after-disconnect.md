# A paused node committed a transaction that its client had repeated and undone

- Found by: an independent tester (model).
- Showed as: after the pause, 7 of 123 abandoned commits recreated a vertex whose delete was acknowledged.
- Cause: the session started a `COMMIT` from the socket before the loop had read the disconnect behind it, and nothing bounded its age.
- Fix: each attempt of a commit passes the check of admin commands: it starts two loop cycles later, and is refused within 3 s after a stall of over 2 s. The first attempt is also refused after a cancellation. A commit with an effect waits out the 3 s, and stops if its client has left.
- Test: `LostCommitReplyIT.commitThatWaitedDuringAPauseIsNotApplied`, `RefusalTest.commitEndsIfItsClientHasLeftDuringAStall`.
- Cost: two cycles per attempt, and transient errors for 3 s after a stall. A pause between that check and the message's departure still delays a write; a [request id](../repeated-cypher-transactions.md) covers that too.

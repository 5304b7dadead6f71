# Pages of an unchanged list had `list_changed`

- Found by: independent tester (model), on real processes.
- Showed as: After a timestamp changed in a shard's last entry, every new paging got the flag until the next entry, so starting again did not help. Under load on other vertices, 2 of 100 pagings with follower reads got it.
- Cause: The store applies queued mutations after the entry's index is published, so their moves got the index of the next entry. A follower that was behind the previous page could not rule a move out.
- Fix: Moves get their index at the end of the update. Such a follower first waits for up to 250 ms.
- Test: `ChangingEdgeQueryTest.moveBeforeTheFirstPageIsNotReported` and `followerThatIsBehindThePreviousPageReportsNoChange`.

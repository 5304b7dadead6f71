# A restored lone replica accepted the tokens of its lost changes

- Found by: independent tester of the core (model).
- Showed as: With `--replicas 1`, a directory was restored across a reboot. After 15 new writes, an older token silently skipped 10 of them.
- Cause: Both histories took the same next term, so the token matched an entry of the new one.
- Fix: A lone voter without a witness adds a random number below 65,536 to its term. The loss itself is outside the fault model and cannot be detected: every file is as after a plain reboot. The manual now says so.
- Test: `RecoveryTest.restoredLoneVoterDoesNotReuseTheTermOfLostEntries`. `restoredLoneVoterDoesNotLead` is an expected failure.
- Cost: About 1 of 65,000 such restores still repeats a term. Terms suffice for over 65,000 reboots. A lone replica after `force-leader` is not covered.

# An election during a short outage of the archiver left a gap

- Found by: independent archive tester (model).
- Showed as: After a restart during an outage of 38 s, with a retention of 60 s, the archive had a gap.
- Cause: A no-op or configuration entry is stored with the time of the previous command, and expired with that command.
- Fix: By logged time, such an entry expires only with a later command. Its monotonic age and the size limit still expire it.
- Test: `ArchiveTest.electionInAnOutageAcrossTheExpiryOfTheLastChangeLeavesNoGap`.
- Cost: A search for the floor may read the entries after the last expired command, in the background.

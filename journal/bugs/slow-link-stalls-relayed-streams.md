# One slow link made all relayed streams of large changes fall behind

- Found by: independent tester of fixes (model).
- Showed as: With 10 Mbit/s to one of three replicas, 60 subscribers got a third of the 200 KB changes. The `LargeFetchQueue` had introduced this.
- Cause: Each fetch chose a random replica, and those of the slow one occupied the slots.
- Fix: A large fetch first tries the replica that last answered one within 100 ms.
- Test: `RelayedStreamTest.largeChangesComeFromAReplicaWithAFastLink`.

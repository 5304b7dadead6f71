# A quarantine halted a node whose disk was full

- Found by: reading the code.
- Showed as: A node stopped when it found a damaged file while its disk had no space for a directory entry. Its intact replicas stopped with it.
- Cause: `Replicas` treated every failure of `quarantineFiles` as fatal. The simulated disk never refused a rename.
- Fix: The renames are repeated every second. The replica stays closed meanwhile.
- Test: `SuspensionTest.quarantineWaitsForSpaceInsteadOfHaltingTheNode`.

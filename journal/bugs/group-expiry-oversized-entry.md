# Members that expired together made an entry that no peer accepted

- Found by: independent testers (model).
- Showed as: With 4 or 5 groups of 1,024 silent members, each metadata leader proposed an entry of 273 to 341 MB, also after a restart.
- Cause: Each removal logged the whole group, and all removals of one check shared an entry.
- Fix: A check logs each group once, and stops after 2 MiB. Joins and leaves start a new entry when the open one is large.
- Test: `GroupExpiryTest`.
- Cost: Thousands of members that expire together are removed over several checks.

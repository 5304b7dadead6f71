# A schema change failed as not applied, and stayed in force

- Found by: an independent tester (model).
- Showed as: 22 of 90 concurrent index commands got a transient error, and their index was created or dropped. A traversal index that exceeded its memory also gave `LIMIT_EXCEEDED` for a schema in force.
- Cause: any other accepted schema counted as proof that this one was never accepted, although the later change was built on it.
- Fix: an accepted change succeeds once a schema that implies it is enforced, and gets `PARTIALLY_APPLIED` if the later one permits more. `CONDITION_FAILED` needs revisions that prove that the candidate was never accepted, and the rest is `OUTCOME_UNKNOWN`. `pending_change` carries the acceptance between calls. The memory limit gives `PARTIALLY_APPLIED`.
- A first version let every accepted change succeed, with the later version. The simulator refused that in 11 of 27 seeds: the rules might not be enforced, and the version would let a stale `expected_version` pass.
- Test: `SchemaTest.acceptedChangeSucceedsAlthoughALaterOneFollowsIt`, `IndexLifecycleTest`.
- Cost: below feature level 2, an overtaken change that polls gets `OUTCOME_UNKNOWN` instead of success.

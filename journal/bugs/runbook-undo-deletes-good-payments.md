# "Undo a bad job" deleted good payments, and kept wrong timestamps

- Found by: independent tester (model), by following the runbook.
- Showed as: Deleting a merchant that the job had created took 20 of 20 good payments with it. A payment whose timestamp the job had replaced stayed in today's windows.
- Cause: The step was one sentence without conditions, and a change had no former timestamp.
- Fix: `examples/python/undo_job.py` builds conditional writes in a safe order. A `PUT_OUT_EDGE` that changes the timestamp has `before_timestamp_ms`, from feature level 2 on. A `jq` filter was rejected, because version 1.6 rounds large integers and turns 2.0 into 2.
- Second cause, found by the fix's tester (model): the first script restored deleted elements that had been erased since, because an erasure of an absent element logs no change. It now restores them only with `--recreate`, after which the runbook repeats the erasures.
- Test: `test_runbook.py` runs the page's commands, with good writes between the listing and the undo. `PackedEntryTest` covers the format.
- Cost: 6 bytes in the log for each put that changes a timestamp.

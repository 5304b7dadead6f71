# New writes of a client failed after its pause

- Found by: independent client tester (model).
- How it showed: After a pause longer than the window, new writes got `OUTCOME_UNKNOWN` as too old.
- Cause: A response that had waited in the socket set the estimate of cluster time back by the pause.
- Fix: In both clients, a report over 2 s behind the estimate counts only when another one confirms it 2 s later. Python now also detects a suspended machine.
- Test: `ClusterTimeEstimateTest`, `test_estimate_ignores_a_report_that_waited_during_a_pause`.
- Cost: A backward step of cluster time is followed 2 s later.

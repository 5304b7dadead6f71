# Lost nodes that returned from a suspension stopped the survivor of a correct plan

- Found by: independent tester (model). No release had the stop.
- Showed as: Two of three nodes were suspended with their monotonic clocks, and `admin force-leader` ran on the third. When they resumed, they served the abandoned history, and the survivor fenced itself.
- Cause: The age of their majority included all time before the suspension, so it exceeded the age of the plan.
- Fix: [Three rules](../suspended-machines.md): that age counts only from the last contact with the survivor, and starts again after a step of the wall clock or a notice that shows a stopped clock.
- Test: The three tests of a suspended majority in `FenceEvidenceTest`. `RecoverySimulation` now excuses a fenced member only if it reports a cut-off majority, and that majority had no outage of 3 s since the plan started.

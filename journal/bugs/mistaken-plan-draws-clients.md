# A mistaken plan drew the clients away from a healthy majority

- Found by: the author of the fence (model), who documented it.
- Showed as: `force-leader` ran on a node that was only cut off. After the network healed, both sides served. A client follows a plan as soon as it sees it, so its writes went to the mistaken side.
- Cause: Only the nodes outside a plan ever stopped.
- Fix: A notice says for how long its sender has belonged to a majority. If that exceeds the age of the plan, those nodes were never lost, and the plan's members stop.
  See [the options](../abandoned-histories.md).
- Test: `FenceEvidenceTest.planStopsWhenItMeetsAMajorityThatWasOnlyCutOff`.
- Cost: An operator who meant to give up a running majority must stop it, and restart the plan's nodes.
- Limits: A client that reaches the plan's node while the two sides are apart still follows it. Both sides go on if that node, or the majority, was restarted after the command.

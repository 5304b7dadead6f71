# `replace-node` with an unknown id added the new node

- Found by: independent tools tester (model).
- Showed as: The command failed, and the cluster had four nodes instead of three.
- Cause: Only the drain, which follows the addition, checked the id.
- Fix: The command first requires the id among the current or removed nodes.
- Test: `MembershipIT.replacementOfAnUnknownNodeAddsNoNode`.
- Cost: None.

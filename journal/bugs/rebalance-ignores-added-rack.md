# Rebalancing did not extend the shards to an added rack

- Found by: independent tester (model).
- Showed as: `status` advised adding a rack to a cluster in two racks. After that and `admin rebalance`, the metadata group and many shards still had a majority in one rack.
- Cause: `MovePlanner` evened out counts only, and never moved the metadata group.
- Fix: A rebalance first moves replicas that share a rack to a rack that their group lacks, up to one replica above the average per node.
- Test: `MovePlannerTest.rebalanceExtendsEveryGroupToAnAddedRack`, `singleNodeOfAnAddedRackIsNotOverloaded`.

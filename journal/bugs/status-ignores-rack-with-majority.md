# `status` reported no problem although one rack held majorities

- Found by: independent tools tester (model).
- Showed as: "No problems" with 4 nodes in 2 racks. `safe-to-stop` and `NO_QUORUM` errors called the metadata group "shard 8".
- Cause: Only `admin init` compared racks with replicas, and messages printed the group's internal number.
- Fix: `status` warns for each rack whose loss leaves a group without a majority, unless the cluster has one rack. The messages name the metadata group.
- Test: `RackFailureIT.commandsNameTheGroupsThatDependOnOneRack`.

# Commands failed while the first addresses were cut off

- Found by: independent tester (model).
- Showed as: `backup` and `import` exited with `NO_QUORUM` although every shard had a majority.
- Cause: A client learned that a node was cut off only from a call that failed after 2 s, so 10 s allowed three nodes, and a call that is not safe to repeat allowed one.
- Fix: The routing reply, which precedes each such call, says whether the node reaches a majority of the metadata group. The Java and Python clients prefer a node that does. Skipping the failed node's rack was rejected: partitions need not follow racks.
- Test: `RackFailureIT.commandsUseTheMajorityWhileTheFirstAddressesAreCutOff`, `test_isolated_node_is_used_only_if_no_other_answers`.

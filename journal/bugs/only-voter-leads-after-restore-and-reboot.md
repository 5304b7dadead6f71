# The only voter served a directory that was restored across a reboot

- Found by: the author of the previous fix (model), who left it open. The repeated rebuild was found by an engineer (model) on a second reading of that fix.
- Showed as: `P1: another entry was committed at the index`. After `force-leader`, the survivor restarted on an older disk without a witness, and elected itself.
  With a copy from before the end of the rebuild it ran that rebuild again, in the same epoch, even after it had detected the rollback. With `--replicas 1`, the halves of edges disagreed.
- Cause: a rebooted replica relies on the other voters to refuse an old log, and there were none. The end of a rebuild also cleared the reason of a recovery.
- Fix: in a replicated cluster, a rebooted only voter waits for `admin confirm-disk` or `force-leader`, like any replica whose peers do not answer. A recovering replica executes no plan that an earlier process has prepared.
  With one replica, where every reboot would then need an operator, the node instead compares its logs with the links of the other nodes' shards (`RollbackCheck`).
- Rejected: asking the learners. They may be absent or behind, so their silence proves nothing.
- The simulator: `RecoverySimulation` may restore the survivor's disk. That is a fair fault, so the system was wrong and its faults are unchanged.
  The longer time between a plan and its rebuild exposed an error of `GroupChecker` in seed 36: it compared the start of a group in the old history with the sequences of the new one.
- Cost: a reboot of the only voter, or during a rebuild, needs an operator. With one replica, a reboot takes 3 s longer while another node is down.
- Test: `OnlyVoterRollbackTest`, `MirrorRewindTest`.
- Remaining, with one replica: a loss that no reachable node has seen, such as one of vertex writes or on a single node. Every file is then as after a plain reboot. `MirrorRewindTest.restoredSoleReplicaThatLacksOnlyAVertexDoesNotLead` is an expected failure.

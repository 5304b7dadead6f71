# A clean reboot while another node is dead

## Problem

With voters X, P and Q, and Q dead, a clean reboot of X lost its witness. X then waited for Q, and the shard stalled until an operator
accepted data loss, although two intact disks were running.

## What no rule can do

Compare two histories. In the first, X stops cleanly and reboots. In the second, X stops cleanly, restarts with its witness, commits
writes with Q while P is cut off, and is then rebooted and rolled back to the stop. X and P see the same in both. So a safe rule must forbid X to
form a majority without P after that stop, even with a valid witness.

## Options

| Rule | Verdict |
|---|---|
| A clean-stop flag on the disk | Unsafe: a copy of the disk has it too |
| Any peer may confirm the stop, once | Unsafe: P confirms one start, and Q a second one after a rollback |
| Every clean stop names one holder | Safe, but an ordinary restart would depend on one particular peer |
| **Only a stop that leaves no majority names the remaining voters** | Chosen: X needs them anyway |

The holder stores nothing new on disk. It remembers the order of X's incarnations, and confirms only the one that directly follows the
record's. A restarted holder, or a changed configuration, confirms nothing.

The first design would also have written records while an operator stopped all nodes in turn, after which one of the three possible majorities could
not have resumed. So a stopping node announces itself, and a voter that has done so does not count as failed.

## Costs and limits

- If Q returns and P fails while X is stopped, X waits for P. Before, X and Q could have resumed with X's witness.
- The record is used by one start. If X restarts again before P has answered, it waits for all voters.
- If Q fails only after X has stopped, there is no record, and a rebooted X waits for Q as before.
- `admin safe-to-stop` still refuses this stop, because the shard has no majority while X is away.

`CleanStopTest` rolls the disk back to the record after a restart and after a reboot, with and without a cut holder. The simulator's
`GRACEFUL_RESTART` reboots half of the time, and keeps the stopped disk for later rollbacks.

## Reverted: it lost saved writes

The rule was built in `6d811cd2`. The simulator passed it, but the independent check lost acknowledged writes on real processes in two ways.
Both use a stale witness, which peers can refuse only because every reboot is answered by all voters and followed by a catch-up.

| Counterexample | Broken premise |
|---|---|
| Q is dead. X stops cleanly and moves to another machine, P confirms, and both save writes. X then starts on its first machine, with the old disk and witness, and meets Q | Q never heard of X's second machine |
| Q has moved between machines earlier. Q is dead and X stops cleanly. Q returns, saves writes with P, and dies. X reboots and P confirms, but dies before X has caught up. Q starts on its first machine | The reboot erased what X knew about Q, and X is current without the writes |

A holder could hand over its table of witness generations, which would close the second case. That was not built, because the rule buys only
availability. `admin safe-to-stop` refuses the stop of X while Q is dead, as `MembershipIT.noNodeIsSafeToStopWhileAnotherIsDead` checks.

# A shard elects no leader after a move and two reboots (open)

- Found by: the random runs of the simulator, with seed 210940 of release 0.3.0. Seed 218244 of a slightly earlier build also ended with a former voter in one configuration.
- Showed as: All three voters ran, but two stayed `RECOVERING` for 60 s. Nothing was lost.
- Cause: Not confirmed. The third had missed the move, and held an uncommitted configuration of an old term with a higher index, which names a former voter. A recovering replica follows the newest configuration in the replies, so both probably wait for that voter.
- Fix: Not attempted.
- Test: `FailingSeedsTest`, as an expected failure.

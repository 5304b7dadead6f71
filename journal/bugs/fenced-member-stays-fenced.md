# A member stayed fenced after it had started its own plan

- Found by: independent recovery tester (model), with `--focus RECOVERY --seed 7700248`.
- Showed as: The rebuilt shard had no leader, and every `force-leader` was refused.
- Cause: The member heard of an earlier rival plan between preparing and starting its own.
- Fix: Starting a plan ends the fence; the next notice is judged against that plan.
- Test: `FenceTest.memberThatARivalPlanHasFencedServesOnceItStartsItsOwnPlan`.

# A slow link between two followers kept a repair from ending

- Found by: independent transfer tester (model).
- Showed as: With 10 Mbit/s between the followers and 20 Mbit/s of writes, the lag of a returning node rose steadily, although the leader's link was fast.
- Cause: The leader got one request in six unless probes found the follower slow. Probes measure latency, not throughput.
- Fix: `SourceSet` measures the rate that each source allows. One below four times the write rate counts as slow if another is four times as fast.
  The measurement outlasts a round, so that the next does not wait for that source again. In one run, the repair ended after 6 s.
- Cost: The leader then sends the whole copy, within its repair budget.
- Test: `RepairProgressTest.repairEndsAlthoughTheFollowerSendsLessThanTheWriteRate`.

# One wrong clock of two deleted live edges after a restart

**Found by** an independent tester (model). Two of three nodes restarted, one 60 days ahead. Ten minutes later every edge with a TTL
and the whole stream were deleted.

**Cause.** With two disagreeing clocks, cluster time was chosen again at each sample. Once expiry time equalled the lower clock, 1 ms of rounding
made that clock look behind, and expiry time followed the other one without a delay.

**Fix.** The choice has a tolerance of 2 s. Expiry time follows cluster time only after a majority of all nodes has been at or past it for 10 minutes.

**Tests.** `ClockQuorumTest.oneWrongClockOfTwoHasNoEffectAfterARestart`.

**Cost.** After a restart of all nodes, expiry does not make up the downtime until a majority of clocks is sampled and has reached cluster time.

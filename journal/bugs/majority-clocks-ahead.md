# Clocks that were ahead for over 10 minutes deleted live data

**Found by** the authors (model), who documented it: after 11 minutes with most clocks ahead, TTLs and retention applied the whole jump.

**Cause.** Expiry time stepped to cluster time after a fixed delay.

**Fix.** TTLs and retention use deletion time, which is capped by a limit that slews by at most 10% of the monotonic clock. The file `clock`
(version 2) and the peers keep it across restarts. An error of one hour now deletes at most 6 minutes early.

No complete fix exists. A restart after 60 days and a restart with all clocks 60 days ahead give the nodes the same inputs, so any rule that
ever makes up a downtime also deletes early. Likewise, an edge that was stamped while most clocks were behind equals one that was written
that long ago, so it still expires early. Rejected: a longer delay followed by a step, which only moves the total loss to a longer error.

**Tests.** `EarlyDeletionTest.clocksThatAreAheadForLongDeleteNothing` and `ClusterClockTest`. `edgeThatWasStampedWhileAllClocksWereBehindIsKept` is expected to fail.

**Cost.** After all nodes were down, TTLs are late by the downtime, which takes ten times as long to make up. `status` reports a lag above 1 hour.

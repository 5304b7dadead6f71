# The least admission window refused writes that the node could have done

**Found by** a developer (model), [on 27 machines](../fleet.md#the-whole-outage-035-of-the-requests-failed) with a rack down. The window dates from release 0.4.0.

**Symptom.** A slow machine started 2,000 of its 3,100 writes a second, and refused 7,300 attempts a second. Some of its writes failed after 10 s, also while no read failed.

**Cause.** Replication, other nodes' calls and waits for a core saturated its loops, so each window fell to about 32. A write held its slot while it waited for other nodes, which limited the rate,
although refusing it freed hardly any time. With a rack down, no other replica could take the shards.

**Fix.** A loop starts up to 1,600 writes a second beyond a reduced window, without taking slots from reads.

**Test.** `LiveLaneTest.leastWindowStartsAThousandSlowWritesPerSecondButNotTenThousand`. No write failed in [the next run](../fleet.md#with-the-fixes-13-reads-failed), which had calmer machines.

**Cost.** A loop that cannot do that many writes no longer sheds them by its window. `OverloadTest` still passes; the `overload` benchmark was not repeated.

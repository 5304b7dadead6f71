# A minority of wrong clocks took over cluster time

**Found by** an independent tester (model). Two of five clocks were 60 days ahead while two other nodes were down. Cluster time followed them, and
live edges expired. A partitioned rack of a 30-node cluster did the same in the simulator.

**Cause.** The median was that of the nodes that answered.

**Fix.** With k of N clocks sampled and a majority of q, the median of all N lies between the samples k - q and q - 1 in sorted order. Cluster time
is established only if that interval is at most 2 s wide, and steps only to its nearest end. With k < q it runs on unchanged.
A node samples all peers, because four per second gave a majority of 30 only intermittently.

**Tests.** `ClockQuorumTest.twoWrongClocksOfFiveHaveNoEffectWhileTwoNodesAreDown` and `partitionedRackOfThirtyNodesKeepsClusterTime`.

**Cost.** One request per peer and second instead of at most four per second.

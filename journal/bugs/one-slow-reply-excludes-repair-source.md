# One slow reply excluded a repair source for 30 s

- Found by: the author of another repair fix, as failures of `RepairIT.laggingReplicaCopiesSegmentsMostlyFromTheFollowerUnderLoad` in 2 of 18 runs on a loaded machine.
- Shown by: the leader sent 69% and 90% of the bytes. A temporary log showed that the follower was healthy, and counted as the bottleneck for 513 requests.
- Cause: a source's rate is that of its last reply. After one pause the source got no request, and so no better rate, for 30 s.
- Fix: it is avoided for five latencies, and twice as long after each retry that is slow too.
- Test: `SourceWindowTest` and `RepairSourceTest.followerSendsMostOfTheLogDuringWritesAlthoughItStallsOnce`. With the bug planted again, the leader sends 98% there, which `RepairIT`'s formula would accept.
- The process test still failed once at a load above 50, where a follower can be slow repeatedly. It now leaves out the bytes that `repair_diverted_bytes_total` counts; `RepairSourceTest` checks the whole share in virtual time.

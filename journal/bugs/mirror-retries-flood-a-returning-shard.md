# Repeated in halves exhausted the heap of a node whose shards were returning

**Found by** the lead, in the run of [the first defect](index-fallbacks-sustain-overload.md). The code dates from release 0.1.0.

**Symptom.** With a rack down, an overloaded survivor exited with `OutOfMemoryError`, so eight shards had no majority. After each of two restarts it exited again within three minutes,
with heaps of 3 and 4 GiB. It received up to 308 MB/s, and sent 3. No saved write depended on its memory, but its shards could not return under load.

**Cause.** Each of 63 shards had a backlog of in halves for each of those eight, and sent 16 batches of 256 KiB of it after every failure, redirect and timeout.
A leader that was not writable yet kept a copy of every attempt: a histogram showed 29,000 deferred calls, and 616 MB of byte arrays.

**Fix.** A channel's bytes in flight have a window, which a failed call sets to 1 KiB, and which doubles per round trip. A leader defers at most 32 MiB of calls, and refuses more with `OVERLOADED`.
A bound on the deferred calls alone, which redirected them, did not save the node. With both changes in the running processes, it started again with a heap of 2 GiB,
and the cluster served the whole load about 90 s later.

**Test.** `StalledShardTest`.

# Bugs that fault tests found in storage, repair and retention

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| 1,000 random bit flips (`NodeStorageTest`) | A replica lost entries and stayed current | The damaged segments ended exactly where the replayed WAL began. The term at that boundary was unknown, so the WAL's entries were dropped, but equal indexes did not count as a gap | The term must match as well |
| Review of a `RepairIT` timeout: a slow transfer under writes | A repair could copy one snapshot after another | The log that accumulated during a transfer looked as costly as the next snapshot, and snapshots do not get smaller | After one snapshot, a repair takes the log whenever a peer holds it |
| The same test, which still timed out | The repair never ended | A round has a fixed latency, in which the log outgrew the limit for replay again | Rounds end when they stop shrinking, and the leader replays a rest that is shorter than what was repaired |
| `RepairIT`: a leader change in mid-transfer | The former leader was never asked | Roles were taken from the manifests | The current leader is looked up per request |
| The independent check of the promises: a flipped bit in one replica's segment | Two-minute-old tokens expired on all replicas, which then deleted their intact history | Recovery restarted the log at the snapshot with time 0. As leader, that replica took everything before it for expired | The time is restored from the snapshot (`BadDiskIT`) |
| `RepairIT`, once in seven runs | A restarted receiver did not resume its snapshot | Probably the periodic cleanup, which could delete the partial file before the leader's repair request arrived. The run's logs were not kept | Clean up only after catching up with a leader |
| Reading the code | A long transfer could lose its snapshot | A checkpoint reused the file of a superseded snapshot that the transfer held open | Pinned files are not reused |
| `LogDamageTest`, on other schedules | One damaged disk cost retained history | A former leader installed a snapshot and discarded its WAL tail, the only intact copy. Its peers were already in the next term, which proved nothing about that tail, or offered a log that was partial or damaged | Manifests name a segment boundary of each term. A proven tail is applied, and the segments are synced, before any snapshot |

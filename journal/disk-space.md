# Disk space: the automatic retention size

A bulk load filled 24 GB disks (`fleet.md`). The automatic size kept at least 1/16 of the file system's total size, which was
252 GB there. That minimum existed so that another program that fills the disk would not expire consumers' tokens.

| Option | Problem |
|---|---|
| No minimum | A disk that is full for one second expires two thirds of the history |
| A fixed minimum of 1 GiB | Nearly the same |
| **The retained size falls by at most two bytes per byte written** | Chosen. A full disk refuses puts, so nothing expires. A bulk load writes more log than snapshot, so the log yields in time |

The cost: after a sudden fill, the node does not free space by itself. The operator decides between tokens and writes.

Three other gaps were found by reading the code. Only the leader's disk counted, so a follower with a smaller disk filled
completely; nodes now report to each other. The reserve of 1 GiB was less than one full snapshot, although only a checkpoint
frees space; it now includes the largest replica. And expired log could wait 4 s per MiB of snapshot for that checkpoint.

One full follower now refuses the puts of its shards, although the other two could go on. That was preferred to losing a
replica silently. Stopping the node resumes writes within 3 s. [Suspension](suspension.md) has since automated that.

`memory.limit` had the same gap and now travels in the same report. Disks that are too full to store a vote leave a shard
without a leader; the coordinator then turns `NO_QUORUM` into `STORAGE_FULL`, if a majority is connected and the reports explain it.

Checked once: three nodes loaded 7.2M edges and ran payments for 70 s with default settings on a 252 GB file system with 5.7 GB free.
Free space fell to 1.4 GB and recovered to 2.0 GB. No put was refused.

## Reads when a majority of disks is full

Leader reads got `NO_QUORUM`, although confirming a leader writes nothing. The leader caused that itself: with a stalled WAL it
handed over or stepped down, and the votes for a successor could not be stored.

| Option | Verdict |
|---|---|
| Hand over only while the followers still commit | A follower's WAL can stall between its last commit and its vote |
| Stop all proposals early, to keep WAL space for elections | Retention frees space through the log |
| **Nodes report a used-up reserve, and a leader stays while a majority has** | Chosen. The pre-written WAL files usually last beyond the report |

The stalled leader's read index was also beyond what it could apply. It is now the commit index that the leader may announce.
A shard that loses this leader still has none until space returns.

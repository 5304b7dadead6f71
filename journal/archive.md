# Continuous backup, restore to a time, and the standby

Problem: the [logical backup](lifecycle-and-backup.md#backup) holds rows of different instants, restores at 185,000 edges/s, and can neither undo a bad job nor replace a region.
[The internals page](../docs/internals/archive.md) has the result. The options below were reasoned about; only the chosen ones were built.

## Making the halves agree

| Option | Verdict |
|---|---|
| Cut each shard at the time, then [rebuild](fence-and-rebuild.md) with every shard lost (the first design) | Each lost shard scans all shards, and six shards of a 6M-edge graph took 11 to 17 s. The followers would then copy the survivor, so every file would travel twice |
| The same, but skip the links with `trimmed ≤ received ≤ tail` | One link that misses by a millisecond still costs two scans, and a standby's last cut nearly always has one |
| Archive only cuts in which every link has that property (built) | No repair at all. A shard is exactly a prefix of its log, and the ordinary mirror code finishes the work |

I first expected to need the link positions of all shard pairs in each increment. They reduce to two numbers per shard: an in half names the version of its out half, and a trim already logs the target's index.
A chain's first positions need no analysis either: whatever they depend on has committed, so it precedes each group's next read index.

The price is that one unreadable shard stops the whole cut as soon as another depends on it. A replica without a majority therefore still serves its committed log.

## Where the design changed

| First design | Built | Why |
|---|---|---|
| The archiver holds retention | It holds only what the repair's source holds during a snapshot copy | Retention is hours and the lag is a second. A pin would help only during an outage of the archiver, when a full disk is the greater danger |
| A chain starts at the existing snapshots | It starts at the log's end, and requests checkpoints | No old log has to be kept and copied, and first and later snapshots are one mechanism |
| A standby replays | It stores files, and replaces its snapshots | Replay needs checkpoints, memory limits and a state without Raft. The archive's snapshots already bound the replay at a promotion |
| Nodes read the archive | The command sends the files | The nodes need no shared directory, credentials or S3 library. The command's network limits a large restore |
| A recovery plan names the new history | An epoch without a plan | Each replica can compute the same last two entries from its files, so all three start current |

## What the simulator found

- An increment was visible between its rename and the directory's sync. A restarted archiver continued after it, and a power loss then removed it. The archiver now syncs the object that it continues, and a standby checks that an increment continues its cut.
- A restored replica with a damaged segment falls back to a configuration of the archived cluster, and queries nodes that do not exist. That is harmless, as after a rebuild: it trusts no configuration from before its epoch.
- My first restored workload made no progress, because it reused the request ids of the first cluster, whose outcomes are restored.

Each of these was removed in turn, with `--focus ARCHIVE`. `ArchiveChecker` failed within the first five seeds every time: the dependency of an in half, the dependency of a trim, and the time limit of a restore.

## What only a real size showed

- The first restore of 2.7 GB failed with `OVERLOADED`: twelve parts of 2 MiB on one connection exceeded the admission limit of its loop. The command now keeps at most 6.4 MiB in flight per node.
- A standby whose archive had stopped growing called no node, and so outlived its promotion. It now checks its sessions every 5 s.
- A restore took 3.1 to 3.8 times as long as copying the files, of which 5 s waited for the preferred leaders of nodes that were still warming up. Without that wait, it takes 2.1 to 2.8 times as long.
  Verification takes 2 to 3 s of that. The nodes use about 6 CPU seconds per GB and the command 3, which I have not profiled.

Reading the code found one more: a restore to a time kept the records after the last whole increment in memory. After an outage of the archiver, the metadata group is at the present in the first increment,
so that was the whole log of the outage. It now keeps only the cut, and trims each increment as it sends it.

## What remains

- No rule orders the metadata group against the shards. A schema change that is in progress at the end of an archive can leave elements that violate the restored schema.
- A standby advances only while all its nodes are up.
- [Which times an archive trusts](archive-times.md), and [how runs of a restore exclude each other](restore-runs.md), have entries of their own.
- The payments benchmark takes versions for sequences, so it cannot check a restored cluster.

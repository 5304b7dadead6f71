# A time bound for erased data in the WAL

Reused WAL files kept old frames until they were overwritten, which on an idle node is never. The end of a file that
the next frame does not fit into is not overwritten on a busy node either.

Zero-filling each released file would double the WAL's writes, and miss the current file of an idle node. Instead all
files are replaced once per `wal.purge.interval`: with the defaults, about seven files of 16 MiB are pre-written per hour.
The simulator draws intervals down to 300 ms, so that crashes and full disks hit purges.

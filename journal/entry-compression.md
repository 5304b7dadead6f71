# Compressing bulk entries

Bulk entries are now [packed](packed-entries.md) before zstd.

## Problem

An import of 8M edges wrote 17.5 GB: two halves of 163 bytes, on three replicas, to the WAL and to a segment. That is 2.2 GB/s
at the target of 1M edges/s. The one disk of `box` writes 1.5 GB/s (three parallel `dd` with direct I/O), so no CPU work could
have reached more than 0.7M edges/s.

## Options

| Option | Bytes per half | Cost | Status |
|---|--:|---|---|
| A compact record that omits repeated labels and names | About 70 | Streams must encode each `Change` again | Estimated |
| LZ4, or a negative zstd level | About 80 | Half the CPU of zstd 1; random keys stay at 8 bits per character | Estimated |
| zstd 1 of whole entries, by the leader | About 52 | Below | Chosen |

The leader compresses once, so segments stay equal on all replicas, and the network and repair carry the short form too. The
criterion is changes per request, and not the size alone: entries of single writes grow when a node is overloaded, which is
when it can least afford more work.

## Result

`bench load` of 8M edges on 3 nodes of 2 cores, one profiled run each, on an 8-core VM.

| | Plain | Compressed |
|---|--:|--:|
| Written to disk | 16.1 GB | 5.0 GB |
| Segment writes, % of a node's samples | 9.5 | 4.1 |
| Compression and decompression, % | | 6.4 |

The expected gain in CPU did not appear: the library costs about what the page cache saves. The gain is the disk's bandwidth
and space. On `box` the import wrote 534 MB/s at 0.67M edges/s, and zstd took 10.6% of the samples.

Limits that count log bytes now see up to 8 times less, a bound that padding enforces. The checkpoint trigger adds the saved
bytes back, because the delta grows with the plain size.

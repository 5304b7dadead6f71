# Checksums on reads of a snapshot

## Problem

A snapshot was verified when it was mapped, merged, copied or scrubbed. In between, a page that the
kernel read again, or a file that changed in place, could put a flipped bit into an answer. A leader's
merge of properties could even write it to the log.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Copy snapshots into anonymous memory | Reads cost nothing extra. But a restart must copy 7 GB, and a node that outgrows its memory is killed instead of slowed |
| `mlock` | Needs a privilege, and does not cover a change in place |
| A checksum per record or list | 8 B per edge; or a page of a supernode would verify the whole list |
| A table of checksums computed at open | No new format, but opening must read the whole file. Kept for format 1 |
| A running CRC32C per unit, stored in the file | One pass verifies any range, and opening reads only the footer |

Readers already copied records to the heap in batches. Verifying the copy leaves no time between check
and use. `java.util.zip.CRC32C` takes no seed, but XORing the preceding checksum into the first four
bytes is equivalent.

## Cost

`StoreBenchmark`; see [store-cpu.md](store-cpu.md) for the method.

| Unit | File bytes per edge | Reads per payment |
|---|--:|---|
| None | 126.0-126.8 | 58-85 µs |
| 128 B, before other changes | 129.9-130.8 | 79-102 µs |
| 128 B, with the location cache | the same | 1.50 times the reference; CRC32C is 2% of it |
| 512 B, with the location cache | about 127.4, by arithmetic | 1.55 times the reference |

The guess was 4 µs per payment; the first version cost about 15. The CRC itself is cheap. The cost is
the extra cache lines and page table walks of three verified reads per list, of which the location
cache removes two.

Units of 512 B would keep the file under the target of 128 B per edge. They stay at 128 B: vertex
lookups and shards that outgrow the location cache would read 1 KiB per lookup, and a running replica
misses the target anyway because of its delta.

## Recovering the bytes

Format 4 takes the bytes from the indexes instead, whose fields were wider than most lists need. Bytes per edge, with vertex
properties and without sections; the full shard is `StoreBenchmark` with one shard at scale 1/64.

| Version, cumulative | 470,000 edges | 9.4M edges |
|---|--:|--:|
| Format 2 | 129.9 | 131.9 |
| Bit-packed block offsets; identity entries with 8 hash bits | 126.5 | 128.5 |
| 6 hash bits; vertex slots of 8 B instead of 12 below 4 GiB | 125.8 | 127.8 |

The small shard misled: a full one takes 2 B more, which fits versions that need a fourth varint byte. By arithmetic,
6 hash bits make one in five lookups of an absent edge in a long list scan 16 records.

There is no format 3. Opening does not verify the version field, and one flipped bit would turn 2 into 3.

In three simultaneous runs each, reads took 1.60, 1.61 and 1.63 times the reference with format 2 (36-41 µs), and 1.60, 1.62
and 1.69 times with format 4 (35-46 µs). That is within the noise of 0.1. The output hashes were equal.

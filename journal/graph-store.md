# Graph store

## Problem

A replica must hold an edge (both halves) in 128 B, read a list of 20 edges in about 1 µs, change one
edge of a vertex with 5M edges in O(log n), and write the same snapshot bytes as its peers.

Later work is in [store-cpu.md](store-cpu.md), [replica-memory.md](replica-memory.md) and [checkpoint-latency.md](checkpoint-latency.md).

Figures are from the former `GraphStoreBenchmark` (one thread, the benchmark's edge mix) on AMD EPYC VMs. The
32-vCPU machine was shared, and repeated runs there differ by up to 50%.

## Roofline

Measured with a small Java loop on that machine: a dependent cache miss over 256 MB costs 225 ns, a
`System.arraycopy` of 3-16 bytes 8 ns, and a dependent multiply-add 1.75 ns. A list is three dependent
misses per layer, so a cold read of snapshot plus delta cannot go below about 1.35 µs without
overlapping misses between lists.

## Format decisions

These were decided by arithmetic; the alternatives were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Timestamps | Whole varint, 6 B | Deltas save about 3 B, but records would depend on their neighbors: a merge could not copy them, and the delta would need its own format |
| Dictionary ids | Assigned in log order, kept forever, at most 4,096 | A dictionary rebuilt per snapshot renumbers records and prevents bulk copy |
| Property values | Inline | A value dictionary saves about 7 B per half, but erased values would stay in it |
| Row per list or per vertex | One header per vertex | A row per list saves one miss, and costs about 8 B per edge |
| Scan order | By hash | Order by id makes a scan by label cheap, but needs a tree insertion for each vertex that enters the delta |
| Delta list | Blocks of 2 KiB | A skip list costs one miss per edge, and the newest edges, which reads need, are in the delta |
| Deletes | A separate tombstone set | Replacing a record by a tombstone leaves one per update of a hot `used` edge, and every read would skip them |

Result: 123.5 B per edge in a snapshot of 9.4M edges, with indexes and vertex headers but without vertex
properties. A delta takes 228-267 B per edge, because buffers are powers of two and most changed lists
are short. So the memory target holds for checkpointed data only.

## Reading

The first version cost 120-200 ns per edge for a sum, ten times the guess. The profiler blamed
`SymbolTable.findId` for 13-16%, which is called once per list; that looked like misattribution of
inlined code. A second wrong guess, that the VM disables speculative store bypass, was refuted by a
microbenchmark. The cost was spread over short copies, bytewise varints, and `findProperty` re-encoding
a property only to parse it again.

Word accesses for copies, comparisons and varints, together with a direct `findProperty` (measured only
together; 2M edges, three alternating runs, µs):

| Operation | Before | After |
|---|---|---|
| Sum over 127 edges, snapshot and delta | 14.8, 26.5, 18.5 | 8.9, 11.2, 7.1 |
| 17 edges written as full protobuf, snapshot and delta | 7.8, 9.0, 5.8 | 4.5, 6.7, 3.9 |
| The same, snapshot only | 6.5, 3.8, 5.4 | 5.3, 4.1, 4.3 |

The 1 µs target is missed: a cold list with all fields costs 4-5 µs.

## Applying

An insertion is a chain of misses: list slot, list node, block, identity slot; or vertex slot and vertex
node for a new list. Prefetching within one log entry was not tried, because under live traffic an entry
holds few changes. The store instead queues 32 mutations across entries and prefetches them together.

Bulk loads insert into the middle of long in-lists. There `TreeMap.floorEntry` took 6.7% of all server
CPU, so `BlockTree`, a B+ tree over primitive keys, replaced it.

8-core VM, three runs each:

| Change | Workload | Before | After |
|---|---|---|---|
| Queue alone | Insert both halves, µs | 6.8, 6.7, 6.9 | 4.8, 4.7, 4.3 |
| B+ tree alone | The same into a supernode with equal timestamps | 9.9, 9.1, 9.0 | 8.6, 8.4, 8.3 |
| B+ tree alone | The same after a checkpoint (smaller tree) | 7.6, 7.1, 6.8 | 7.1, 7.5, 7.1 |
| Both | Cluster at 7,000 payments/s: one node's ms in store mutations, of 15 s | 1,875, 1,753, 1,947 | 1,575, 1,581, 1,473 |
| Both | The same, all of `ShardState.apply` (omits batches that a read triggers) | 2,822, 2,571, 2,937 | 1,966, 2,050, 1,796 |
| Both | Bulk load: ms in store mutations, of 6 s | 3,943, 3,998, 3,713 | 3,085, 3,115, 3,359 |
| Both | Bulk load, thousand edges/s | 86, 103, 85 | 94, 89, 113 |

Store mutations fall by about 17%, which is 1% of server CPU; total CPU per payment did not change beyond
noise. One earlier cluster pair with the queue alone, while the JIT was still busy, showed no gain
(1,236 against 1,206 ms).

Huge pages through `glibc.malloc.hugetlb=1` gave no consistent change in six pairs of runs. Chunks are at
most 1 MiB, so they may not have received any. On these VMs, first touches of memory take 27-34% of
server CPU during a bulk load, and about a fifth of those are the delta's. A pool of chunks was not built.

## Merging and supernodes

A merge of 9.4M edges, a fifth of them in the delta, takes 0.53-0.75 µs per edge, writing included. A
third of it is cache misses on the delta's nodes and blocks; prefetching them is the next step.

With 5.2M edges on one vertex, inserting both halves took 2.8-3.5 µs and a lookup 0.8-1.1 µs, the same as
without a supernode. With all timestamps equal, insertion took 7.5 µs.

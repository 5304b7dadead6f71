# Thirty machines: packets are the limit

All figures are single runs with TLS, on virtual machines that share their hosts. Servers have 4 cores, 16 GiB and 24 GB
of free disk; generators have 8 cores. The network is a user-space tunnel that uses the machine's own cores.
Between ten pairs, the median round trip was 1.6 to 4.6 ms (p99 3.4 to 9.8), and one connection carried 69 to 216 MB/s.
A busy server spent 0.5 to 1.1 cores in the tunnel and lost up to 12% to other guests.

No run had a violation. **No run met the latency limits**, so there is no rated load for `fleet`.

## The defaults collapse

With one generator that also ran the 300 consumers, 6 nodes at 6,000 payments/s and 15 nodes at 7,500/s had a median
check of 0.8 to 1 s. Rates up to 28,000/s and 37,500/s gave timeouts, but no wrong answer.
A payment cost 7.4 network writes between 6 nodes and 19.8 between 15, for the same 41 to 43 messages: every loop
writes to every peer once per cycle, and a cycle does not get longer when the queue is in the network. The generator's
own tunnel was seen saturated in a later run, so these runs do not isolate the servers.

## `peer.batch.interval`

With this setting the loops of a node share one batch per peer, and send it at most once per interval.
Scale 0.02 on 6 nodes and 0.05 on 15, one generator that sends every 4 ms, one consumer of all shards,
`stream.linger: 50ms`, `log.batch.interval: 2ms`, 15 s measured:

| Nodes | Payments/s | Interval | Check p50 / p99, ms | Write p50 / p99, ms | Messages per payment | Network writes | Server CPU, µs |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 4,000, cold | 0 | 317 / 5,014 | 123 / 2,638 | 62 | 11.0 | 2,908 |
| 6 | 4,000, cold | 2 ms | 74 / 516 | 41 / 416 | 43 | 2.7 | 2,757 |
| 6 | 10,000 | 0 | 36 / 153 | 42 / 112 | 38 | 7.6 | 1,064 |
| 6 | 10,000 | 2 ms | 26 / 56 | 35 / 59 | 39 | 1.2 | 1,088 |
| 6 | 15,000 | 0 | 129 / 2,441 | 80 / 2,327 | 35 | 4.4 | 869 |
| 6 | 15,000 | 2 ms | 29 / 81 | 37 / 75 | 37 | 0.8 | 825 |
| 6 | 20,000 | 2 ms | 46 / 1,368 | 46 / 1,139 | 35 | 0.6 | 671 |
| 15 | 10,000, cold | 0 | 958 / timeout | 145 / 6,193 | 69 | 20.5 | 3,301 |
| 15 | 10,000, cold | 2 ms | 148 / 901 | 60 / 618 | 48 | 6.7 | 2,754 |
| 15 | 15,000 | 0 | 86 / 2,245 | 78 / 1,065 | 45 | 16.6 | 1,684 |
| 15 | 15,000 | 2 ms | 40 / 222 | 40 / 158 | 50 | 5.6 | 1,653 |
| 15 | 25,000 | 2 ms | 101 / 1,114 | 69 / 762 | 40 | 2.9 | 1,208 |
| 15 | 32,000 | 2 ms | 4,063 / timeout | 137 / timeout | 40 | 2.5 | 978 |

"Cold" is the first minute after a start, while the JVMs compile. The node's own CPU time does not change: the saving is
outside the process. The default stays 0, because the setting adds a hand-off and up to one interval to every message,
and it was not measured on loopback or on a physical network.

Wrong guess: that fixed per-message costs would decide. CPU per payment falls almost in inverse proportion to the rate, so
wake-ups and system calls dominate at these rates.


## Loading 600M edges

Five generators wrote 522M of the 640M elements in 650 s (0.8M/s), and then got `STORAGE_FULL`. Snapshots took 5 to 7 GB per
node, and logs the rest. The file system reported 252 GB with 24 GB available, and `log.retention.size: auto` keeps at least
1/16 of the disk. That minimum stays: without it, another program that fills the disk would expire consumers' tokens.
`admin retention --size 512MiB` freed the space.

The loader cannot resume, so a temporary change skipped the finished labels. The other 270M edges took 185 s (1.5M/s, on a
later build; more than half replaced an equal edge). After SIGKILL of all 30 nodes with 522M elements, every shard had a
leader within 22 s. A client of the later build was refused by the earlier servers for an unknown field: upgrade servers first.

## Faults

Six nodes of 2 cores in three racks, 64 shards, scale 0.002, 30 consumers, default settings. A power loss drops unsynced
writes and the witness. Four checked runs had 0 violations in 2.1M answers, and `verify` passed after them.

| Fault | Payments/s | Highest write p99 of one second |
|---|--:|---|
| Power loss of a node | 200; 1,000 | 0.8 s; 1.1 s |
| Power loss of a rack | 200 | 1.0 s |
| Power loss of a rack, 30 s after a node of another rack restarted | 1,000 | Timeouts until the next fault, 40 s later |
| Power loss of all nodes | 200 | Timeouts; writes resumed 61 to 64 s after the restart (three runs) |
| One rack cannot send to the others | 200 | 1.0 s |
| One rack cannot receive from the others | 1,000 | 1.7 s |
| One rack is cut off, also from clients | 1,000 | 1.0 s |
| A node's disk is limited to 20 operations/s | 1,000 | 0.6 to 0.8 s for all 20 s: a slow disk is not masked |
| Clock of a node +1 h; of a rack -1 h; and back | 1,000 | 0.25 s, as without a fault |
| A machine is destroyed and replaced by an empty one | 1,000 | 0.7 s; 32 replicas were repaired 21 s after its start |

**Open: recovery of a whole cluster under load is slow.** The processes listened after 5 to 9 s, and then both cores were
saturated by retried requests, compilation and the opening of 32 replicas. Normal priority for the compiler did not help,
nor did normal priority for background threads.

## Not run

The 20-minute outage, `full-fanout`, a search for the highest rate on 30 machines, and repetitions.

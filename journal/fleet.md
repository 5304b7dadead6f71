# Thirty machines: packets are the limit

All figures are single runs with TLS, on virtual machines that share their hosts. Servers have 4 cores, 16 GiB and 24 GB
of free disk; generators have 8 cores. The network is a user-space tunnel that uses the machine's own cores.
Between ten pairs, the median round trip was 1.6 to 4.6 ms (p99 3.4 to 9.8), and one connection carried 69 to 216 MB/s.
A busy server spent 0.5 to 1.1 cores in the tunnel and lost up to 12% to other guests.

Only the first run at 50,000/s reported violations; see below. **No run met the latency limits**, so there is no rated load for `fleet`.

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

With `query.leader_confirmation: read_index` instead of `coordinator`, on 6 nodes with a 2 ms interval, check p50 / p99 was
63 / 154 ms at 10,000/s and 63 / 299 ms at 15,000/s, with the same messages and CPU.

## Thirty nodes with 600M edges

| Payments/s | Generators, consumers | Settings | Result |
|--:|---|---|---|
| 16,700 for 25 s | 10, 200 | Interval 3 ms | No failed request. Worst generator: check 67 / 1,720 ms, write 59 / 791 ms, delivery p99 1,036 ms. Per payment: 55 messages, 12.4 network writes, 2,810 µs |
| 50,000 for 240 s | 10, 300 | Interval 6 ms, `node.cycle_interval: 1ms`, 40 s of warm-up after a restart | Overloaded before the fault: check p50 3 to 7 s. Half of all requests failed, and there were 370 elections |

The first run was meant to be 25,000/s, but 5 of 15 generators missed the start time; its figures are corrected for that.
Both have ten consumer sets, twice the profile's deliveries. In the second, a rack was down for 120 s. Its nodes copied 2.3 GB and
were ready 64 to 113 s after the restart, most of them only after the load had ended. No node crashed, and
`verify --replicas-only` then passed on 607,864,460 edges in 33 s.

**The second run reported about 23,600 violations per generator.** An aborted start had sent its first 4 s of payments,
partly with other payment numbers, and they are not in the history file. The first findings fit that: the run's first writes
were answered `UNCHANGED`. The other findings were not traced. A 45 s repetition on a new cluster with 6M edges, also overloaded and with a rack down for 12 s, had 0 violations in 8.6M answers (30 undecided). It was not repeated with 600M edges.

Two later experiments tested that guess.

| Experiment | Result |
|---|---|
| Three local nodes, scale 0.005, 3,000/s, no fault | 0 violations |
| The same after a start that was killed 4 s into its warm-up | 31,725, of which 29,777 wrong answers; the first findings are `UNCHANGED` writes |
| The model alone at scale 1: 13M payments, one generator's 1.3M checks, and a history that lacks the edges of the first 10,000 payments, which is 4 s of a 40 s ramp to 50,000/s | 52,769 wrong answers. With half of the requests failing, as in the run, that predicts 26,000 |

So the aborted start alone produces these findings in about the reported number. The run's records are gone, so a few other
violations among them cannot be excluded. The benchmark now refuses a cluster that holds writes that its history lacks.

## Open: a returning rack overloads the cluster

On 15 nodes at 10,000/s, a rack was down for 60 s. Check p99 per second reached 0.8 s at the kill, and was mostly 80 to 200 ms
while the rack was down. It was 4.8 s after the restart. The nodes were ready after 21 to 38 s, and from 20 s until the run ended 40 s later,
requests timed out. There was no violation. The likely cause is that JVMs that have not compiled their code take back leadership.
Under overload, shards also report `NO_QUORUM` without any fault.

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
nor did normal priority for background threads. Without load, every shard had a leader after 19 s.

## Not run

The 20-minute outage, `full-fanout`, a search for the highest rate on 30 machines, and repetitions.

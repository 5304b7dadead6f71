# Pacing streams: linger and reconnect storms

Unless a section says `box`: one 8-core VM with three nodes of 2 pinned cores each, and 2 cores for the generator.

## Linger

A change costs one copy; a message costs a system call and a wake-up. So the message rate is what
has to be bounded. A fixed linger of 10 ms does that, and the delivery limit of 250 ms leaves room for
more when a loop is busy.

`bench payments --profile box --nodes 3 --shards 16 --consumers 75 --scale 0.004 --rate 12000
--warm-up 25s --duration 12s --scenario steady`, alternating, with a CPU profile of one node:

| | Fixed 10 ms | Adaptive, 10-80 ms |
|---|---|---|
| Batches in 12 s | 86,501; 91,435; 90,868 | 59,438; 59,973; 69,388 |
| Loop CPU in gRPC writes, responses included | 9.2%; 10.0%; 8.1% | 6.3%; 7.4%; 6.8% |
| Loop CPU in `engine.stream` | 2.4%; 2.6%; 1.7% | 2.2%; 2.0%; 2.0% |
| Delivery p50, ms | 18.8; 16.3; 15.1 | 24.4; 22.8; 20.0 |

Adaptive is the default: it frees about 2% of a loop for about 6 ms of delivery time.
`stream.linger.adaptive=false` keeps the fixed interval. `engine.stream` itself takes about 0.6 µs per
delivery, if the profiled node served a third of them. The rest of a delivery's cost is gRPC and the kernel.

The gain does not show in total server CPU per payment. Three unprofiled pairs gave 338, 337 and 350 µs
fixed, and 339, 346 and 347 µs adaptive. One run without any linger gave 360 µs. A busy loop probably
spends freed time on smaller batches. Delivery p99 followed write p99 (70-500 ms) in both variants.

## Reconnect storm, with one call per shard

`bench reconnect --profile box --nodes 3 --scale 0.002 --consumers 60 --rate 1000 --warm-up 25s
--duration 30s`. With one node down that is 960 subscriptions per loop, as in the full `box` profile.

| Runs | Silence after the crash, ms | Resume in the storm, ms | Live p99 ratio |
|---|---|---|---|
| First series | 533; 439; 644 | 995; 1,183; 1,146 | 17.1; 15.7; 9.2 |
| A later build, with a latency probe running | 573; 598; 461 | 1,014; 1,321; 987 | 2.5; 2.9; 2.7 |
| The same with JIT uncommon traps off | 439; 460; 463 | 860; 916; 1,001 | 4.5; 4.5; 2.5 |
| Build of the first series, 300 consumers at 30 payments/s | 979 | 2,132 | 8.5 |

No run had a violation. The target of 1.5 for the live p99 ratio was missed. The cause of the
difference between the first two rows was not isolated.

During the storm, the generator's two cores had almost no idle time: the consumers share them with the
measured load. A separate process that polled one loop of a node saw at most 18-27 ms, while the
generator reported a p99 of 46-111 ms. So part of the ratio belongs to the generator, but in some runs the nodes'
cores were also over 75% busy.

Tried:

- Spreading a consumer's first calls over up to 0.8 s, and sending headers with the first batch. Both are in
  all rows above. Their own gain is unmeasured: the only comparison ran on a loaded machine and was noise.
- A profile showed the JIT compiler taking 0.7 s of CPU in the storm, so deoptimization was suspected.
  `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` did not help.

## Reconnect storm, with one call per node

[stream-design.md](stream-design.md) describes the change. On the VM, with 75 consumers at 2,000 payments/s, it took write p99
from 25 ms steady and 65 ms in the storm to 14 and 20 ms (one run each). Further VM runs said little: the median write ranged
from 3 to 10 ms between similar runs, and the ratio from 1.5 to 3.3. So the rest is from `box`, with 300 consumers at
2,000 payments/s. Each row is one run, and later rows also contain unrelated work on the server.

`bench reconnect --scale 0.01 --warm-up 20s --duration 50s`, except for the first row (scale 0.02, default times) and the last. No run had a violation.

| Build | Resume, ms | Check p99 steady, storm (ms) | Ratio |
|---|--:|---|--:|
| One call per node; catch-up at 128 MiB/s per loop | 1,330 | 5.6, 12.2 | 2.20 |
| Catch-up starts at 32 MiB/s; long cycles logged | 1,339 | 5.8, 12.2 | 2.09 |
| The same, with compiler threads as `SCHED_IDLE` | 1,364 | 5.7, 11.4 | 1.99 |
| First-use stalls removed; long cycles logged, profiler attached | 1,282 | 5.6, 8.8 | 1.57 |
| The same without that log and the profiler | 1,335 | 4.6, 5.5 | 1.19 |
| `bench reconnect` with all defaults (scale 0.05, 60 s) | 1,262 | 5.8, 6.8 | 1.17 |

The steady period has slow seconds of its own. In the last two rows write p99 was 8 and 10 ms in the storm's first second, and about 4 and 6 ms in the
seconds before it.

**The generator.** Its consumers stand for other machines, so the threads that measure latency now have half of its CPUs to
themselves. In the storm those threads waited 0% of the time for a CPU, and the consumers' threads 32-41%. The gain is not
measured: all `box` runs have this change, and the VM's noise hid it.

**Wrong guesses.** The storm added 3 s of CPU to the 20 loops and 3 s to the compilers, so both were suspected. Neither a quarter
of the catch-up rate nor idle-priority compilers moved the ratio by more than the noise. The lower rate stayed, since it costs 0.25 s of
catch-up time. It rises with the age of the backlog, because consumers that need more than a fixed rate would never catch up.

**What helped** came from logging every cycle above 2 ms of CPU beside the JVM's class loading. A p99 over 3 s allows 30 ms of
stalls in the whole cluster, and each node had its own:

| First event on a node | Stall | Change | Afterwards |
|---|---|---|---|
| A client resets its connection | 7-9 ms | `ConnectionWarmUp` resets one at start | 3-4 ms |
| `TOKEN_EXPIRED` | 5-9 ms, on up to four loops | `-XDstringConcat=inline`; protocol classes preloaded; error counters registered at start | Below 3 ms |

With TLS the reset is not warmed up. What remains is 1-2 ms of cold gRPC code per new connection, and pauses of 3-4 ms without
CPU use, which fit a compiler thread that holds a loop's CPU until the kernel's next tick.

## Full fan-out

`bench payments --variant full-fanout --nodes 3 --scale 0.002 --consumers 100 --rate 3000 --warm-up 25s --duration 15s
--scenario steady` delivers about 600,000 changes a second. Alternating runs; the new build also has the other speed work of its time.

| | `1b9de79` | One call per node |
|---|---|---|
| Delivery p99, ms | 3,981; 232; 3,031 | 100; 99; 98 |
| Write p99, ms | 81; 43; 3,228 | 14; 17; 15 |
| Server CPU per payment, µs | 1,771; 1,848; 1,936 | 1,318; 1,354; 1,358 |
| Generator CPU per payment, µs | 455; 445; 484 | 324; 319; 323 |

With 8 shards, 150 consumers and 4,000 payments/s, batches are nearly as large as in the `fleet` profile. A profile then gave a node
about 0.35 µs per delivery, socket writes included. The limit was the generator's one consumer thread, at about 1.2M deliveries a
second. Decoding changes took 31% of the generator's CPU; finding only the payment and hashing the bytes takes about as large a share,
but delivery p50 fell from 4.3 s to 0.8 s, together with the new call. That gain was smaller than expected.

With 8 shards, 80 consumers and 5,000 payments/s through a rack restart, delivery p99 was at most 114 ms in each second from the sixth on.
The run began with a lag of 1.35 s from its warm-up, whose cause was not isolated.

In the main job on `box` at 50,000 payments/s, the stream packages take 1.7% of the loops' time, without socket writes, and delivery p99 is 103 ms.

## Delivery latency at low load

The etcd comparison (10,000 writes/s, 300 consumers) had a delivery p99 of 13.1 ms: the linger was 10 ms above 30% of a loop's
CPU. It is now 1 ms up to 45% and grows geometrically to 100 ms at 75%. Three trials of our side on `box`:

| | Write | Delivery |
|---|---|---|
| p50, ms | 1.9; 2.0; 1.9 | 2.1; 2.2; 2.1 |
| p99, ms | 4.1; 4.3; 4.1 | 5.3; 4.9; 4.5 |

Half of etcd's earlier 9.3 ms is 4.65 ms, so two of the three miss it. etcd was not run again. Most of what remains is the write itself.

## Reconnect storm at a high rate

At 50,000 payments/s, 300 consumers of all shards need about 28M deliveries a second. By the figures above that is 10 server cores, and more than the
generator of `box` has. `bench reconnect --operations PUT_VERTEX` keeps the 19,200 subscriptions at a volume that should fit. Neither form was run on `box` for this entry.

A model with the same subscriptions and changes per loop ran on a shared machine, once per build: `bench reconnect --nodes 3 --cores 0
--set node.event_loops=1 --shards 6 --rate 4700 --scale 0.001 --warm-up 12s --duration 30s`. Neither run had a violation. Their live p99 was mostly noise.

| | Silence after the crash, ms | Resume in the storm, ms | All caught up, ms |
|---|--:|--:|--:|
| The rate limits every byte | 469 | 622 | Not within the run's last 6,000 |
| The rate limits only the backlog, and starts go first | 357 | 522 | 4,044 |

New changes arrived at several times the first catch-up rate, so resumed consumers fell further behind until the rate had grown. The two changes were not
measured separately. With 64 shards, the consumers' random start delay adds up to 0.9 s to the resume.

## The storm at 50,000 payments/s

On `box`, `bench reconnect --rate 50000 --scale 0.01 --warm-up 20s --duration 36s --operations PUT_VERTEX` resumed in 2.08 s with a live p99 of 5.65 times.
A model on an 8-core VM has the same subscriptions per loop and changes per shard: `--nodes 3 --cores 2 --shards 12 --rate 9000`. It showed two faults.

| Fault | Change |
|---|---|
| A filtered subscription scanned 128 KiB for the charge of 8 KiB. Scanning was four fifths of the streams' CPU time in the storm | Each scanned change counts 32 bytes |
| Behind the tail cache, every consumer read and decoded the same segments | A loop shares its last 16 MiB of history reads |

With `--set stream.cache.size=18MiB`, alternating:

| Version | Resume, ms | All caught up, ms | Write p99 in the storm's first second, ms |
|---|--:|--:|--:|
| Before | 1,010; 707; 986 | Not in the run's last 8,000 | 102; 62; 38 |
| Both changes | 680; 805; 866 | 2,060; 2,638; 2,946 | 52; 82; 99 |

So they end the backlog, and do nothing for the first second. One run on `box`, with other changes too, resumed in 1.32 s and caught up in 2.9 s. Write p99 was 67 ms for two
seconds, against 17 ms: **3.99 times, so 1.5 is missed.** In the model's profile, the storm added about 0.3 s of scanning, 0.2 s of compiling and 0.1 s of
connection setup to a node. Not tried: a first rate of a sixteenth, for which the resume time now has room.

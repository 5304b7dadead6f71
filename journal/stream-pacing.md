# Pacing streams: linger and reconnect storms

All runs: one 8-core VM with three nodes of 2 pinned cores each, and 2 cores for the generator.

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

## Reconnect storm

`bench reconnect --profile box --nodes 3 --scale 0.002 --consumers 60 --rate 1000 --warm-up 25s
--duration 30s`. With one node down that is 960 subscriptions per loop, as in the full `box` profile.

| Runs | Silence after the crash, ms | Resume in the storm, ms | Live p99 ratio |
|---|---|---|---|
| First series | 533; 439; 644 | 995; 1,183; 1,146 | 17.1; 15.7; 9.2 |
| A later build, with a latency probe running | 573; 598; 461 | 1,014; 1,321; 987 | 2.5; 2.9; 2.7 |
| The same with JIT uncommon traps off | 439; 460; 463 | 860; 916; 1,001 | 4.5; 4.5; 2.5 |
| Build of the first series, 300 consumers at 30 payments/s | 979 | 2,132 | 8.5 |

No run had a violation. **The target of 1.5 for the live p99 ratio is missed.** The cause of the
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

Not tried: one call that carries many shards. It would open 64 times fewer gRPC streams and merge their
batches, and is the likely next step for consumers of all shards.

# A warm start

## Problem

A restarted node waited a fixed 20 to 45 s for its leaderships, because returning them by peer health alone had failed. It spends about 15 s of
CPU on compiling, 12 s of that in the optimizing compiler.

Unless noted, figures are from one 8-core VM whose speed drifts: three nodes of 2 pinned cores, 16 shards, scale 0.004 and 8,000 payments/s. A script
killed nodes under `bench payments --scenario steady`, and launched them 3 to 5 s later. Steady write p99 was 15 to 25 ms.

## Compiling less, or in advance

| Option | Result |
|---|---|
| An AOT cache, trained by a restart under load | With ZGC, JDK 25.0.3 links no class and stores no method profile: `-Xlog:aot=debug` shows 0 `MethodTrainingData` for a small program, against 163 with G1. The node listened after 1.2-1.5 s, against 1.0-1.1 s with the class archive |
| The same with `AOTCompileEagerly` | One run looked far better. A second did not, and there is no profile to compile from |
| G1, for its profiles | Not run: its pauses were [9 to 22 ms](roofline.md) |
| A second optimizing thread; less inlining and unrolling; default trap limits | One run each, no visible gain |
| Only the first tier | The loops still used 0.9 cores after 25 s, against 0.5 to 0.8 |

So the class archive stays.

## The heap warm-up was a cause of the stalls

Wrong guess: that cold code explains all of it. Most runs had a spike a few seconds after the catch-up, also with only the first tier. That is when a
thread began to fill the heap with arrays. With 4 GB it ran for 15 s and caused ten collections, and two safepoints took 76 and 240 ms. The thread had
`SCHED_IDLE`, and probably waited behind the compiler. The node was then marked slow, and lost the leaderships that it had just taken.

| Option | Result |
|---|---|
| `-Xms2g` | No spike, but the node listened after 2.5 s instead of 1.1 s |
| No touching | Write p99 up to 59 ms; the loops take the page faults |
| A small heap for good | More collections in steady state; not measured there |
| **Read a second mapping of ZGC's heap file, at normal priority, a fifth of the time** | Chosen. In two runs no safepoint after the catch-up took 10 ms; in six later ones the longest took 33 ms |

It depends on the name of that file, which `HeapWarmUpTest` checks against the JDK in use.

## When load returns

| Rule, with a heap of 4 GB | Launch to full share, s | Notes |
|---|--:|---|
| Fixed waits | 45, 44, 50 | Worst second after the catch-up: write p99 48, 99, 122 ms |
| Health alone, with 2 GB | 9 to 17 | Five shards arrived within 2 s, and were often evicted again |
| One shard per 500 ms by commit latency, with no heap warm-up | 8, 12, 19 | Write p99 about doubled for 10 s |
| The same, but not while the compiler has a backlog | 22, 28, over 33 | The leader's code made the node cold again |
| Cold only until first warm | 21, 27, 27 | 87, 239, 38 ms; in the second run the node was slow once more |
| **And the compiler at normal priority until then** | 14, 17, 16 | 62, 219, 106 ms. Write p99 stayed at 25-50 ms for the next 15 s, while the compiler went on |

The rows did not alternate. On two cores the last one **misses 1.5 times the steady p99**, and the first leadership often delays some writes by 100 to 200 ms, as it
did with the fixed waits; that was not traced.

On `box` at 64,000 payments/s (`--scale 0.005 --warm-up 20s --duration 70s`, one run, which passed), the rack was current after 8.6 s and warm after 14 s.
The worst second after the launch had write p99 25 ms and check p99.9 35 ms, against about 16 and 18 ms before it. That build touched the heap from the launch on.

On 30 machines, 30 to 50% of the checks were late in the first 6 s after a rack's launch. Coordinators and clients ranked a cold replica above a briefly
stalled one, and with a rack down most checks meet a shard with two stalled replicas. A cold one now comes last. That cause is inferred from the code.

## A restart of all nodes

SIGKILL, so the page cache and the witnesses survive. Seconds from the launch until check p99 stays below its timeout:

| Version | s | Leaderships of one node, of 16 |
|---|--:|---|
| Before, alternating with the next row | 22, over 23, 22 | Between 0 and 16 |
| Cold nodes do not count each other as slow; the new heap warm-up | 21, 20, 20 | Mostly 5 |
| The same on a later build, and twice touching only 1 GB | 19; 14, 14, but near 1 s for 5 s more | 5 |
| Touching 1 GB, and the compiler at normal priority | 13, 13 | 5 |
| **The compiler at normal priority until the node is warm** | 15, 13, 15; the first was slow until 22 | 5 |

The retries saturated the loops, which left the optimizing compiler 0.2 cores, and so kept the loops saturated. It now gets 0.5. The replicas were open after
4 to 7 s. **The target of 10 s is missed** at this load. With a heap of 2 GB at another time, the old version took 15 and 10 s, so the drift is as large as the gain.

# Noticing a crash without a timeout

A killed node's sockets closed 350 to 575 ms late, so peers suspected it after 50 ms of silence (`failover.md`). That cost
50 ms of every failover, clients had to find out separately, and an overloaded node was suspected too.

| Option | Verdict |
|---|---|
| Heartbeats from a dedicated thread, 20 ms threshold | Not built: still a timeout, and a descheduled VM would trigger it |
| One sentinel socket per peer, held by a thread with its own descriptor table | Not built: a thread per peer, and no help for clients |
| A helper process that shares the address space (chosen) | The node is no longer the last user of its memory, so all its sockets close at once |

## Phases

Three nodes of 2 cores and the generator on one 8-core VM: `bench payments --profile box --nodes 3 --shards 16 --consumers 75
--scale 0.005 --rate 6000 --warm-up 25s --duration 10s`. Times are from the kill, from the nodes' logs.

| Phase | With the helper |
|---|---|
| Peers see the connection close | 1 to 17 ms |
| New leaders are elected | 11 to 33 ms |
| The slowest write ends | 69 to 104 ms (6,000 and 8,000/s) |

The first commit and the client's rerouting were not timed separately. In the remaining time the survivors work off the
backlog, and consumers subscribe again.

| Slowest write, ms; alternating runs | | | |
|---|--:|--:|--:|
| 1b9de79 | 236 | 141 | 189 |
| Just before 176a54e | 82 | 83 | 93 |
| The same with `node.async_teardown: false` | 203 | 200 | 205 |

The last row also applies when the helper dies with the node, as under the kernel's OOM killer. The goal of 50 ms is missed.

## What failed

- The helper alone gave outages of 541, 197 and 90 ms. `-Xlog:deoptimization=debug` showed compiled code being discarded in spite
  of the trap limits: for speculation that a value is not null, for exception handlers that had never run, and for lambdas and
  allocations in branches that had never run. Two JVM flags remove the first two. Lambdas became fields, and cold branches became
  methods. Their gains, and the CPU cost of the flags, were not measured one by one.
- Loading all classes at start did not remove the traps of cold allocations: the constant pool entry is still unresolved.

## Silence

The detector remains for failures that close nothing. Its threshold is now five times the longest recent gap, from 100 to
800 ms, and starts at 800 ms for a new connection.

## The return of leaders

The warm-up delay applied only above 2,000 changes per loop and second, which the 15-machine run in `fleet.md` did not reach. The
limit is now 200, and a loop above 80% CPU asks for nothing. That was not repeated on 15 machines. In a 160 s run at 8,000/s
on the VM, the highest check p99.9 of a second was 63 ms after the restart, 76 ms at the kill, and 99 ms before any fault.

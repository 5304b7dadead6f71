# A failover inside the latency budget

99.9% of checks within 50 ms leaves a five-minute run 300 ms of stalls in total. The first version lost
2.5 s at the kill alone. Figures are single runs of half of the `box` profile at 15,000-16,000 payments/s
(see batching.md); "outage" is the slowest write around the kill.

| Step | Outage | What it showed |
|---|--:|---|
| Elect when the connection closes | 2,474 ms | The connection closed 350-575 ms after SIGKILL: the kernel frees a process's memory before its sockets |
| Suspect a busy peer after 50 ms of silence | 2,589 ms | Detection took 54-60 ms, and the outage stayed. So detection was not the main cost |
| The same, again | 1,221 and 10,289 ms | The first election runs branches that the JIT had never seen. It discarded the request path and compiled for 2-3 s, on the loops' cores |
| No traps for untaken branches, loops unbound | 6,226 ms | Few deoptimizations, no gain. This result nearly got the flag dropped |
| Loops bound, compiler at low priority, with traps | 467 and 934 ms | |
| The same without traps | 291 ms | About 5% more CPU per payment (482 against 457 µs) |
| And short time slices, collector at low priority | 159 ms | |

## The return of a rack

A restarted node was flooded two seconds after its start. It knew no leaders yet, clients accepted its
routing table, and a shard without a known leader goes to its preferred node. Clients now keep the leaders
that they know. The worst check p99.9 of a second after the restart fell from 696 to 73 ms.

A cold JVM also stalls the first shard that it leads. Rejected: a scratch cluster inside the process as a
warm-up, because a failure in it would stop the real node. Chosen: busy clients keep up to three calls in
flight on the node, it answers them from its own follower replicas, and it asks for leadership only 20 s after
it has caught up. The gain of these warm-up calls was not measured by itself.

## Checks that took 120 ms

About 0.1% of checks took 120 ms, only while all three replicas were up. Reading the code for timers found two causes:

- A leader that both followers had outrun redirected reads that it had already accepted, and the caller backed off.
- A read that arrived during a ReadIndex round did not start the next one, and waited for a heartbeat.
  Constant ReadIndex traffic had hidden this until confirmation moved to the coordinator.

## Traps, alternately

`f421c6e` (traps) against `7fc08d8` (none), six nodes at 30,000 payments/s, three runs each. Outages were 1,679, 635 and
2,507 ms against 360, 457 and 1,253 ms. The host was contended in the runs of 1,679, 2,507 and 1,253 ms. Quiet runs
cost 535 against 562-565 µs of CPU per payment.

## Writes behind the backlog

Serving a backlog newest first kept the writes of a failover waiting. They now bypass the queue, up to a limit. At 62,000/s in 60 s
runs, the slowest write took 168 and 243 ms before, and 116 ms after. Clients also send only copies of reads to a cold node.

## Short runs misled again

Three 60 s runs with 12M to 18M edges had 99.87 to 99.92% timely checks at 62,000/s, and yet every full run from 45,000/s up failed.
A full run examines about 15% more edges per check, and is long enough to meet contention on the host. It also contains a phase that a
short run ends before. For 20 s or more after catching up, the restarted nodes lead nothing, while the survivors replicate to them again.
The runs at 50,000 and 52,000/s both collapsed in seconds 213 to 228, with 4 to 5 cores of steal time. I first blamed only the host, but
equal times suggest that the phase itself causes or invites it.

That guess was wrong too. On a quiet host at 72,000/s, the survivors' loops were 76% busy in that phase, against 71% with the rack down.

## At 80,000 payments/s

Costs are in milliseconds' worth of late checks, of which a full run may have 300. Each figure is one run, so none of the gains is known by itself.

| Finding | Change |
|---|---|
| At 90,000/s the run collapsed with all racks up and idle servers. The generator's heap grew under load, and its safepoints waited 35 to 146 ms, probably for page faults | The generator commits its heap before a run. That takes up to 20 s, in which the checkpoints of the bulk load also advance |
| Elections end 22 ms after the kill, and all shards serve after 44 ms. Yet the kill cost 346 at 78,000/s: the backlog kept the loops saturated for 700 ms, so new requests were late too | A backlog is served only with spare capacity |
| Cold code took 175 ms of one node's loops in the first half second, about 60 ms of it for consumers' new connections and calls | Consumers wait 50 to 300 ms instead of 0 to 40. With both changes the kill cost 192 at 80,000/s |
| Writes beyond the 512 that bypass the queue were then probably deferred with the reads: the outage was 324 ms | 2,048 bypass it |
| A restarted node's first shard cost 0 to 102 | The first compiler tier keeps its normal policy, and a node asks for no shard until its heap has grown, which had paused one for 200 ms |
| Survivors write to five peers again as soon as the rack is back | A busy node writes to a node that leads nothing only every 3 ms |
| With a cycle interval of 2.4 ms, one loop per node saturated while the others idled. A loop that skips its pause has short cycles, which counted as spare time | They count as none |

For about 400 ms after a kill, a quarter of the checks are still late. In that time the kernel frees the dead processes' memory, the cache of list
heads is empty for a third of the shards, and a hundred consumers reconnect. Their shares were not separated.

# Design journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. It describes the system of its time;
[the architecture](../docs/concepts/architecture.md) describes today's. [`bugs/`](bugs/) has one file per bug, and [`reports/`](reports/) the reports of benchmark runs.

Every figure below is from its entry, which has the machine, the load and the noise. Do not compare figures of different entries.

## Consensus, membership and recovery

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [consensus](consensus.md) | How to avoid a split vote after a closed connection? | A tie-break inside the pre-vote | 40 of 40 scripted failovers end in the next term; not timed |
| [control-plane](control-plane.md) | Where do membership, credentials and groups live? | In one more shard; a move is a field of the cluster map | Not measured |
| [cluster-time](cluster-time.md) | How do expiry and retries survive wrong clocks? | Monotonic time that steps late, and a retry time that never goes back | Not measured |
| [witness](witness.md) | How is a stale witness detected? | It has a generation, and peers refuse a lower one | Not measured |
| [clean-stop](clean-stop.md) | May a cleanly rebooted node vote while another is dead? | No. The rule was built, lost saved writes, and was **reverted** | None |
| [fence-and-rebuild](fence-and-rebuild.md) | How to recover from a lost majority? | Fence the old history, and rebuild each lost shard before it has a leader | Removes both races of the override; the command takes 21 to 39 s for 6M edges |
| [override](override.md) | How does a forced leader keep two histories apart? | Four rules on epochs. **Replaced** by [fence-and-rebuild](fence-and-rebuild.md) | Not measured |
| [bookmarks-after-override](bookmarks-after-override.md) | What does a bookmark mean after `force-leader`? | The epoch forms its high bits. Its override was **replaced** by [fence-and-rebuild](fence-and-rebuild.md) | Not measured |
| [confirm-disk](confirm-disk.md) | How does a shard with one dead and one rebooted voter resume? | An operator confirms the disk, if only its witness is missing | Not measured |
| [rolling-upgrades](rolling-upgrades.md) | How do two releases share a cluster? | A feature level in the map, which each group logs; pinned formats | None of 50,774 operations failed through ten restarts |
| [credential-witness](credential-witness.md) | Which nodes may vouch for their credentials? | Only those whose cache matches a digest that a reboot erases | Not measured |
| [abandoned-histories](abandoned-histories.md) | How is an abandoned history kept from serving? | Fresh evidence of a majority, and files that count only within their epoch | Not measured |
| [suspended-machines](suspended-machines.md) | How does a node notice that its clock stood still? | By a step of the wall clock, and at the fence by the age of the plan | Not measured |

## Failover and slow nodes

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [failover](failover.md) | Why did a kill stall writes for seconds? | Bound loops, no compiler traps, and a low priority for the compiler and collector | Outage from 2,474 to 159 ms, in single runs |
| [crash-detection](crash-detection.md) | How do peers notice a crash without a timeout? | A helper process shares the address space, so the sockets close at once | Slowest write from 200-205 to 82-93 ms; the goal of 50 ms is missed |
| [silent-failure-and-tls](silent-failure-and-tls.md) | What do a silent failure and TLS cost? | BoringSSL in the server | Its gain is not measured. The outage is 170 to 187 ms at 1,000 payments/s |
| [peer-health](peer-health.md) | How does leadership leave a slow node? | Probes compare each node with the median peer | Timely checks from 68.9% to 84.4% on 30 machines, one run each |
| [hedged-reads](hedged-reads.md) | When is a slow read repeated? | After 1.5 times the median, for at most one read in 20 | In a model, late checks from 0.9-1.6% to 0.003-0.6%; not measured alone in the database |
| [suspension](suspension.md) | Must one full follower refuse the puts of its shards? | No: it suspends its replicas, under a lease from their leaders | Failed edge writes from 74% to 0 of 500 in one test; 13 and 14 failed in two runs of the scenario |
| [placement](placement.md) | Would copysets or one leader rack help? | No: replicas stay scattered, and leaders spread | None. Copysets could save 6 ms per write, and one rack a tenth of the CPU |

## Writes

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [write-path](write-path.md) | How are a write's log record, pending state and outcome stored? | Rings and partitioned tables over the entries' own bytes | 14 to 15 µs per payment without Raft, disk and network; tuning gained 2 to 3 µs |
| [mirrors](mirrors.md) | How does an edge reach its target's shard? | Pipelined batches from a replicated outbox, in a second commit | Not measured. Overlapping the commits gave a median of 23 instead of 32 ms, and is unsafe |
| [request-id-reuse](request-id-reuse.md) | How is a reused request id detected across shards? | A claim in a home shard. Its claim in memory was **replaced** by [cheaper-writes](cheaper-writes.md) | Simulated median from 13.6 to 11.0 ms, against a committed claim |
| [cheaper-writes](cheaper-writes.md) | Can a `production` write cost 100 µs? | Polls between cycles, and optional votes on claims | With both, the median from 19 to 7 ms on `box`; the CPU goal is missed |
| [entry-interval](entry-interval.md) | Do fewer, larger entries pay? | A leader keeps its entry open for up to 3 ms. **Off by default** since [leader-claims](leader-claims.md) | 4 to 9% of the CPU; 1.7% in a later run, for 2.6 ms per write |
| [write-latency](write-latency.md) | What delays a write near saturation? | A connection per loop, output before reads, and a higher priority for the WAL thread | Write p99 from 41 to 23 ms, by the first two |
| [write-chain](write-chain.md) | Does a write need fewer legs? | No, shorter waits: a node is paced only while it is short of CPU time | Write p50 from 6.4 to 3.4 ms at 25,000 payments/s, for a third more CPU time |
| [entry-compression](entry-compression.md) | How does an import write fewer bytes? | The leader compresses bulk entries with zstd. Extended by [packed-entries](packed-entries.md) | From 16.1 to 5.0 GB on disk; no CPU |
| [packed-entries](packed-entries.md) | Can entries be smaller and cheaper to apply? | The store's layout, with a dictionary per entry | From 930 to 480 MB/s at 1.0M writes/s |
| [schema](schema.md) | Where is a schema enforced, and how does it change online? | By each shard's leader, from its own log; a change first only watches | None in speed: it costs about 0.4 µs per write |
| [attribution](attribution.md) | How does a change name its request? | Two fields at the end of the logged change; the schema selects them | None in speed: the principal costs 6% of stream bytes, and with the request id 18% |
| [audit-log](audit-log.md) | Where are erasures and admin calls recorded? | In synced files of the receiving node, before the action | Not measured |
| [window-aggregates](window-aggregates.md) | How is a hub's 24-hour sum made independent of its window? | A tree of summaries per long list, derived on the heap | From 21-35 to 21,500-28,000 queries/s at 120,000 edges |
| [write-memory](write-memory.md) | What bounds the heap of large writes? | Cursors, and a budget per node | Not measured |
| [request-ids-in-an-outage](request-ids-in-an-outage.md) | How is an id checked while its home shard has no majority? | The remaining replicas answer; the rest has a proof | Not measured |
| [erasure-and-updates](erasure-and-updates.md) | What happens to an edge that is updated during an erasure? | It is erased too | Not measured |
| [delete-in-an-outage](delete-in-an-outage.md) | Can a plain delete cover an unreachable shard? | No; the entry has the argument | None |
| [puts-during-deletes](puts-during-deletes.md) | How does a put that changes nothing learn of a delete in another shard? | It asks the target's shard | None: it costs such a put one round trip |

## Storage

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [wal](wal.md) | One WAL, or an fsync per shard? | One shared WAL, with a padded frame per group commit | Median write of 10-11 instead of 53-73 ms at 9,000 payments/s |
| [wal-purge](wal-purge.md) | How does erased data leave reused WAL files? | All files are replaced once per interval | Not measured |
| [graph-store](graph-store.md) | How does a replica store its edges? | A mapped snapshot, and a delta of 2 KiB blocks | 123.5 B per edge; prefetching and a B+ tree cut mutations by about 17% |
| [store-cpu](store-cpu.md) | How do list reads and applies get cheaper? | A location cache, runs of edges and pooled memory | Reads from 2.35 to 1.50 times a reference, and applies from 0.89 to 0.62 |
| [replica-memory](replica-memory.md) | Can a running replica stay under 128 B per edge? | Bit-packed keys and a smaller delta | From 127.8-155.8 to 94.8-107.5 B per edge with the workload's keys |
| [snapshot-checksums](snapshot-checksums.md) | How is a flipped bit kept out of an answer? | Each read verifies a running CRC32C per 128 B | None in speed: it costs about 4 B per edge, which packed indexes recover |
| [page-cache](page-cache.md) | What happens when snapshots are not cached? | Reads and probes of writes abort at a missing page, which is loaded in the background | With 60% cached, check p50 is 5 ms at 16,000 payments/s; before, 85% meant timeouts at 8,000. The onset stalls for 2 s, and can cause elections |
| [checkpoint-latency](checkpoint-latency.md) | Why do checkpoints delay writes? | Reuse superseded files, and pace syncs of 512 KiB | Write p99 from 64 to 27 ms on a model of a slow disk |
| [io-errors](io-errors.md) | How does a node survive a fault in a mapping, or a lack of descriptors? | A native call inside the `try`; the file layer waits | 200 of 200 faults caught, instead of 0 |
| [disk-space](disk-space.md) | How much log does automatic retention keep? | It shrinks by at most two bytes per byte written | Not measured |

## Repair and restart

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [repair](repair.md) | What does a returning replica copy, and from whom? | Ranges of entries or a snapshot, from all peers. Its backlog was **replaced** in [full-service](full-service.md) | 1.9 to 3.4 times as fast as replay until current, with 11 to 13% of the bytes from leaders |
| [full-service](full-service.md) | How soon does a returning node serve fully? | Apply copied ranges at once; no ready-to-read delta | One replica from 7.9 to 5.7-6.7 s, and 1.3 times as fast as replay; the targets are missed |
| [restart](restart.md) | Where do a restart's seconds go? | A small initial heap, and a class archive | Ready after 5.2 instead of 6.8 s, by the archive |
| [warm-start](warm-start.md) | When may a restarted node lead? | When it is measured as warm; a second mapping touches the heap | Full share after 14 to 17 s instead of 44 to 50 |

## Consistent reads

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [leader-confirmation](leader-confirmation.md) | ReadIndex, or confirmation by the coordinator? | The coordinator. **Replaced** by [barrier-reads](barrier-reads.md) | Median check from 63 to 26 ms on six machines |
| [shared-reads](shared-reads.md) | Must a read run on its shard's loop? | No: a read-write lock per shard, and one call per node | From 37.8 to 21.9 messages per payment, with other changes |
| [barrier-reads](barrier-reads.md) | Can any replica answer a leader read? | Yes, behind a quorum barrier. **Replaced** as the default by [leader-claims](leader-claims.md) | None: equal CPU, and 2.6 ms more for the median check |
| [leader-claims](leader-claims.md) | Can a leader answer before its barrier? | Yes; the coordinator confirms its claim meanwhile | Timely checks from 33-58% to 72-79% on 30 machines, for 7% more CPU |
| [read-mechanisms](read-mechanisms.md) | With the index, can a confirmation, handler or scatter go? | No: without each, some read is slower | None; 0 lines deleted. Calls per shard alone would take 1.5 to 2 times as long |

## Queries

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [query-semantics](query-semantics.md) | How do long scans, runaway reads and path searches behave? | Isolated slices, shared budgets, and a search from both ends | A runaway raises the median of small reads by 11-14% instead of 33-68% |
| [traversal-operators](traversal-operators.md) | Which operators do risk checks need? | Hop ranges over states, JSON paths, and aggregates of neighbors' edges | Not measured |
| [window-aggregates](window-aggregates.md) | How does a sum on a hub stop growing with its window? | Summaries on the heap, derived from the merged list | From 21-35 to 26,300-28,000 queries/s on 120,000 edges |
| [paging](paging.md) | What if an edge moves between two pages? | The page says so, from a ring buffer of recent moves | Not measured |
| [large-read-admission](large-read-admission.md) | Why did all large reads fail together? | Each needs a permit before its large work | From 0 to 178-278 successes per second at a concurrency of 1,200 |
| [query-read-path](query-read-path.md) | What does a check's read path cost? | Prefetch lists together, and allocate instead of pooling | From 184 to 152 µs per check, by the second; the goal of 50 is missed |
| [list-head-cache](list-head-cache.md) | Should the newest neighbors of a list be cached? | Yes, in lock-free ring buffers | 8% of the loops' CPU |
| [compiled-filters](compiled-filters.md) | How do filters get cheaper? | A flat program that runs on the stored bytes | A filter adds 10 to 17% to a check's reads, instead of 41 to 46% |
| [vertex-filters](vertex-filters.md) | Why do vertex filters cost so much? | Cache rows, claim once per shard, and learn the number of candidates | 14 to 20% of a `production` check, by the first two |
| [property-indexes](property-indexes.md) | How does a lookup by email avoid a scan? | A per-replica index in memory that selects the next rows of the scan order | From 15.8 s to 1 ms at 10M vertices |
| [batch-executor](batch-executor.md) | Should one executor run a cycle's traversals together? | No; plans are cached with their windows as parameters | None: it would save at most 7 of 147 µs |
| [cypher-front-end](cypher-front-end.md) | How does Cypher run, and batch its subqueries? | Blocking code for virtual threads; rows carry their outer row's index | Two hops take 2 calls instead of 11 |
| [cypher-on-the-cluster](cypher-on-the-cluster.md) | How does Cypher read, commit, and yield to risk checks? | Probes with growing limits; commits in phases; long statements take turns on an eighth of the cores | With 12 runaways, check p99 5 to 9 ms instead of 45 to 61 |
| [merge-without-key](merge-without-key.md) | How do concurrent `MERGE`s without a key create one element? | Keys derived from the pattern, searched by doubling and bisection | One more read per created node; three races remain |
| [bolt](bolt.md) | Where does Bolt listen, and what does a check in Cypher cost? | No default port; one virtual thread per connection; one quorum round per statement | 2.7 to 2.9 times the native CPU, which misses the target, and 3.5 to 5.0 times the checks of Neo4j ([later runs](peers.md#release-040)) |
| [cypher-read-validation](cypher-read-validation.md) | What does a Cypher commit expect? | Every read of its statement, whatever the plan | The unfixed code failed 21 of 24 seeded runs |
| [cypher-in-half-waits](cypher-in-half-waits.md) | How does a statement wait for in halves? | Like a native no-op or delete | Not measured |
| [repeated-cypher-transactions](repeated-cypher-transactions.md) | Can a repeated transaction be recognized? | Only with a request id | Not measured |

## The traversal index

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [traversal-index](traversal-index.md) | How does one node's copy of all shards answer leader reads? | Overlapping quorum rounds, in which two followers cover the vertices that no pending entry changes | Simulated p99 from 65.4 to 6.0 ms during a pause of 80 ms; on a 16 ms network, 820 repeated executions fell to 4 |
| [index-store](index-store.md) | How is the index stored? | Copy-on-write parts with packed keys | 10.77 GB for 336M halves; the targets for reads and changes are missed |
| [index-restart](index-restart.md) | How does an index node return quickly? | Checkpoints of raw leaves, replaced long before retention reaches them | The load takes 44% of the CPU; 45 to 50 s are expected at full size, against a goal of 30 |
| [index-queries](index-queries.md) | How does each kind of read run on the index? | Synchronous plans on dense ids; a run that cannot finish starts again on the shards | Three hops from 325 to 124 µs of server CPU, in one noisy run; a get gains nothing |
| [compact-checks](compact-checks.md) | How does a check take fewer packets and bytes? | One `MultiRead` to an index node, with a compact response | From 6,379 to 2,957 bytes; no gain in CPU |
| [check-cpu](check-cpu.md) | How does a check take less CPU on an index node? | Responses written in compact form, and batches of rows | From 135 to 101 µs in one run; the goal of 50 is missed |
| [newest-edges](newest-edges.md) | How do a card's payments fit into the index? | Only the newest edges, with a count and a bound for the others | From 28.1 to 19.8 GB, extrapolated; 10.9 GB without them |

## Change streams and consumer groups

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [stream-design](stream-design.md) | Push or pull, and what is a position? | Pull, sequence tokens, and snapshots frozen at a logged pin | Not measured here; see [stream-pacing](stream-pacing.md) |
| [stream-pacing](stream-pacing.md) | How are batches and reconnect storms paced? | An adaptive linger, and one call per node | Delivery p99 at full fan-out from 232-3,981 to 98-100 ms, with other changes |
| [delivery-stall](delivery-stall.md) | How does a consumer leave a silent or lagging node? | Each response states when the next is due, and names healthy replicas | Longest stall from 3,549 to 407-456 ms |
| [consumer-liveness](consumer-liveness.md) | Why did consumers skip changes or stop? | Resolve `latest` at creation, and replace dead connections. Its detection of blocked handlers was **replaced** by [group-positions](group-positions.md) | Not measured |
| [group-positions](group-positions.md) | What may move a group's position? | Only one filter, one owner and one run | Not measured |
| [snapshot-pins](snapshot-pins.md) | How long does a stream's snapshot last? | Until its release or 6 hours, as a file on every replica | Not measured |
| [stream-command-output](stream-command-output.md) | What acknowledges a line of `raftgraph stream`? | `--exec`; a pipe is refused | Not measured |
| [kafka-connector](kafka-connector.md) | How do changes reach Kafka without a gap? | Tokens as offsets, and only starts that a restart repeats | JSON text copies 2.4 times as many records as maps |
| [reconnect-storm](reconnect-storm.md) | Why did 300 reconnecting consumers never catch up? | Queued calls report that they wait and are cancelled; reads grow with the queue | From never to about 20 s |
| [kafka-record-positions](kafka-record-positions.md) | How does a reader order records without exactly-once support? | Each record names its predecessor, and snapshots are held apart | Right in 3,000 seeded interleavings |
| [filters-in-tokens](filters-in-tokens.md) | Where does a token name its filter? | In the field of a group's run, which released clients preserve | Not measured |

## Import, deletion and backup

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [import](import.md) | Can an import reach 1M edges/s? | Two parallel passes, and pipelined requests per shard | From 613,000-818,000 to 1,016,000-1,061,000 edges/s in the last round |
| [import-identity](import-identity.md) | How does an import recognize earlier rows? | Keys from a hash and a count of equal rows. Its matching of stored rows was **replaced** by [import-batches](import-batches.md) | Not measured |
| [import-batches](import-batches.md) | Are two equal rows one edge? | The user names each batch | A first import from 35.3-40.6 to 14.5-18.2 s |
| [archive](archive.md) | How does a restore to a time make both halves of every edge agree? | Only causally consistent cuts are archived, so a restore copies files and needs no rebuild | A restore of 30M edges in 14-17 s, and a promotion in 11 s |
| [lifecycle-and-backup](lifecycle-and-backup.md) | How do deletion, expiry and backup run online? | Steps without a logged cursor, expiry paced per loop, and logical backups | Read p99 during expiry from 203-254 to 6-12 ms, at a sixth of the rate |
| [erasure-in-an-outage](erasure-in-an-outage.md) | May an erasure proceed while a shard is silent? | No: it starts only when every shard has answered | Not measured |
| [archive-times](archive-times.md) | Which times does an archive trust? | Only those that confirmed clocks identify | The unfixed code failed 10 of 20 seeds |
| [restore-runs](restore-runs.md) | What may a repeated or overlapping restore change? | Founding belongs to one run | Not measured |
| [import-key-secret](import-key-secret.md) | How do derived keys hide their rows? | A secret of the cluster, beside the keys of earlier releases | Not measured |

## Threads, network and overload

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [engine-runtime](engine-runtime.md) | How many threads and hand-offs does a message need? | One loop per core, and batches of bytes between all shards | Not measured |
| [server-io](server-io.md) | How do requests enter a node? | Netty runs on the engine's loops | Not compared. The entrance costs 7.4 µs per request, against a budget of 2 |
| [batching](batching.md) | Why were writes slow on loops that were 60% busy? | Bind each loop to a CPU, and lower the other threads' priority | Median write from 33-66 to 7-21 ms, by the binding |
| [timed-batching](timed-batching.md) | Immediate or paced cycles? | Paced on a busy node. Its intervals were **replaced** in [cheaper-writes](cheaper-writes.md) | Check p99 a third lower, for up to 5 ms per write |
| [spare-time](spare-time.md) | Which work can wait for a short cycle? | Stream batches, and followers' applies until [barrier-reads](barrier-reads.md) **replaced** that part | Late checks per window from 93-226 to 37-76 ms' worth |
| [idle-cpu](idle-cpu.md) | Why does an idle node use CPU? | Quiescent groups, and aligned timers | From 5.9-6.3% to 1.2-1.5% of a core |
| [fleet](fleet.md) | What limits 30 machines? | Packets and wake-ups, so loops share timed batches ([since replaced](loop-threads.md)). Frames wait for no acknowledgement; fallbacks and repeated in halves are bounded | Check p99 from 2,441 to 81 ms on six nodes at 15,000 payments/s. With 600M edges at 50,000/s, a rack's loss no longer ends in a collapse |
| [loop-threads](loop-threads.md) | Should threads and frames follow the load? | Loops share threads, and one sender serves each peer. **Replaced** by [fleet-latency](fleet-latency.md) | About a tenth less CPU, and no more timely checks |
| [fleet-latency](fleet-latency.md) | Where does a check's time go on 30 machines? | Answer a call on its receiving loop, in the same cycle; pace frames | Late checks from 15-18% to 0.9-1.4% |
| [overload](overload.md) | How does a cluster survive retries and a cold start? | Paced retries. Its admission was **replaced** by [admission](admission.md) | Recovery from a power loss from 40-44 to 31-32 s |
| [admission](admission.md) | What decides whether a request starts? | A window per loop, which shrinks only while that loop's own CPU is saturated | At three times the load, 23,700 timely checks per second against 870 with a budget per round; no refusal on a slow network |
| [rated-load](rated-load.md) | Which load does `box` rate for `production`, and what fails above it? | Dedicated index nodes, with `paid` in the index | 25,000/s is rated, by [three runs in a row](reports/box-0.4.0.md) on a quiet host; the target of 60,000 is missed |
| [bad-days](bad-days.md) | Why do the scenarios with a disturbance miss their targets? | Moves and snapshot reads yield to live requests, and queued calls cause few routing requests | Adding nodes fails no request; at three times the load, 8,173 timely checks per second against 5,489 |
| [catch-up-latency](catch-up-latency.md) | Why are writes late while a rack catches up? | Log pages for an index build yield to the loops, and the heap warm-up takes short steps | Late writes in the catch-up fell from 4% to 1% in two short runs at 30,000/s; a timer that bounds preemptions cost more than it gained |
| [tail-latency](tail-latency.md) | Which writes and checks are late through a rack's loss, and why is repair no faster than replay? | Background reads yield, all loops repair at once, and leaderships return in steps | See the entry |
| [replica-cpu](replica-cpu.md) | What does a replica node spend its CPU time on? | Frames bypass the pipeline, and mutations are batched across entries | 8 to 13% of the loops' time; the goal of half is missed |
| [index-fallbacks](index-fallbacks.md) | How many reads may leave the index for the shards? | One bound for all of them | See the entry |
| [load-visibility](load-visibility.md) | How do operators see and stop the cause of load? | A list of reads per loop, counters by principal, and bounded samples of vertices | None in speed: it costs 56 to 65 ns per read |
| [background-scheduler](background-scheduler.md) | How does background work share a node? | One queue class, with a rate per use and priorities | Not measured |
| [connection-limits](connection-limits.md) | What bounds connections without a token? | Caps from the descriptor limit and the heap, and a memory estimate for each | Not measured |

## Clients

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [client-and-generator](client-and-generator.md) | Can the public client drive the benchmark? | One event loop per client, and an encoded API | Not compared. A request costs 1.0 to 1.2 µs; the goal with 60 clients is missed |
| [client-and-index-cost](client-and-index-cost.md) | What do a payment in the client and a check on the index cost? | Direct frames in the client, and runs in compact results | 30% fewer bytes per check; about 15% less CPU in the generator, against a goal of 50% |
| [client-interfaces](client-interfaces.md) | Why do unary gRPC and HTTP cost more? | Convert JSON directly to and from bytes, and pace responses | HTTP from 2.50-2.57 to 1.67-2.40 times the Java client's server CPU |
| [small-clients](small-clients.md) | Should a node hold results to save packets? | No; the prototype was **removed** | None: 14 to 27% fewer packets, but less CPU in only three of six pairs |
| [python-client](python-client.md) | What shape has the Python client? | Dicts, converted by descriptors, on one asyncio implementation | Not compared with another design. It reaches 15,900 to 19,400 gets/s |
| [console](console.md) | How does a browser show the graph safely? | Static modules that every node serves, on the public API of the same origin | Not measured |

## Benchmarks and profiles

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [answer-checker](answer-checker.md) | How is every answer of a run checked? | Keep a hash, and take the commit order from the stream | From 1,154 to 79 µs per check after an overloaded run |
| [production-benchmark](production-benchmark.md) | How are vertex filters checked, and network faults injected? | A bipartite matching; a handler inside the node | Not measured |
| [request-stages](request-stages.md) | Where does a request wait? | Sums of stages by latency class, for one request in 31 | Not measured |
| [baseline](baseline.md) | What did the first complete build achieve? | Commit `508e577` is the baseline, and has no rated load | `9e916ee` served 1.3 times its steady load, best against best |
| [roofline](roofline.md) | How far is the target load? | Keep only the attempts with a measured gain | A `production` payment costs about 480 µs, against a target of 200; packets and cycles are a third |
| [time-breakdown](time-breakdown.md) | Where does the time go with 600M edges? | Into communication, so one node should answer a check | Not measured. Before the index, a payment cost 1,650 µs |
| [box-at-full-load](box-at-full-load.md) | Where does the time go on `box` at 40,000 and 50,000 payments/s? | Into waits for paced loops, and into the rack's return | The tables before and after the changes |
| [operations](operations.md) | Is any operation slow through any interface? | No change; the command line's start is the largest gap | None |
| [peers](peers.md) | How does it compare with PostgreSQL, SOFAJRaft and etcd? | Search each system's highest rate on one machine | On six cores: 2.1 to 2.7 times PostgreSQL (1.3 to 1.5 with `production`), and 1.1 to 1.8 times SOFAJRaft; all targets are missed |

## Tests and reviews

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [simulator](simulator.md) | How is a history with unknown outcomes checked? | Against the log's order, without a search | About 0.27 s per seed; it found all nine planted bugs |
| [simulated-founding-and-credentials](simulated-founding-and-credentials.md) | How do `admin init` and revocations get into the simulator? | The founding decision without engines, and the real credential store on simulated ones | 17 of 17 planted faults found, and two bugs, of which one is open |
| [simulator-blind-spots](simulator-blind-spots.md) | Why did 1,000 seeds miss over 100 bugs? | Check expiry and lost history strictly, and add groups and membership | Six bugs found |
| [independent-check](independent-check.md) | Do the promises hold when tested from outside? | Separate recorders and checkers | 24 findings fixed |
| [release-audit](release-audit.md) | Does the release work for an unprivileged user? | Scripts written from the documentation | Six defects fixed |
| [promise-conflicts](promise-conflicts.md) | Which promises were too weak, or contradictory? | Fix the system, or record why it cannot change | Not measured |
| [test-changes-review](test-changes-review.md) | Did changed tests become weaker? | Independent reviews, which restored the weaker ones | Not measured |
| [bugs-consensus](bugs-consensus.md) | What did the simulator and the soak run find? | A table of early bugs with their fixes | Not measured |
| [bugs-storage](bugs-storage.md) | What did fault tests find in storage and repair? | A table of early bugs with their fixes | Not measured |

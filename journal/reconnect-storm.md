# Surviving a reconnect storm

## The problem

300 consumers of all 64 shards are 19,200 subscriptions, or 3,200 per loop on three nodes of two loops. When they resumed with old or expired
tokens, they never caught up, and a node could halt. Independent testers (models) traced this to three rules that were each reasonable alone:

- `ShardCalls` repeats a silent call after 1 s and 3 s, gives up at 5 s, and cancelled nothing.
- The history queues were first-in first-out, so once their wait passed 5 s they ran mostly reads whose caller had gone.
- To keep that wait short, reads shrank as the queue grew, down to 4 KiB. That ended their sharing, and left each subscription less than its shard's write rate.

The first two also stopped index builds at a low rate or behind a slow link. The queues had been patched three times, each in its own way: stream fetches
were dropped after 5 s, and the reads of repair and of the archive after 2 s.

## Calls that wait

| Option | Result |
|---|---|
| A deadline in each request | Not built. A first-in first-out queue then serves calls just before they expire, and each one is still queued three times |
| Replying empty after 750 ms, as a heartbeat | Not built. The next fetch loses its position in the queue, so a wait above 750 ms never ends |
| Longer timeouts | Not built. They also delay the failover from a paused node |
| The receiver reports that the call waits (`QueuedCalls`) | Chosen |

With notices, silence still means a failed node after 1 s, and a queue of any length causes no repeat. A notice for a call that the caller has
forgotten is answered with a cancellation, so a lost cancellation costs 250 ms and neither side needs more state. A queue behind a read that has run for 500 ms
sends no notice. Otherwise a stalled disk would keep its callers forever.

The cost is four small messages a second for each waiting call. Between nodes they need feature level 2; a call to the node's own replica, which is the usual
stream fetch, does not. At level 1, the fetches of other nodes go to the front of the queue, and any call that has waited for 2 s is redirected.

## Reads that grow with the queue

`ReconnectStormTest` has 150 readers at different positions of a 36 MB log, with a history rate of 8 MiB/s per loop. Simulated time:

| Rule | Bytes read, in passes over the log | Until all have ended |
|---|--:|--:|
| Release 0.4.0 | Not measured | Not within 60 s |
| A read continues every fetch that it covers, and is for the longest wait | 9.8 | 42.1 s |
| Every other read is for the fetch furthest behind, at the size of one batch | 1.3 | 5.9 s |
| The same, and reads grow with the fetches near them (chosen) | 1.1 | 4.8 s |

The second row has the growing reads too. So most of the gain comes from letting the last reader overtake the others: it merges them into one group.
Serving only that reader would starve the rest for as long as it lags, so half of the reads stay in arrival order.

Equal fetches of a snapshot share a read. Consumers that start together reach the same batch boundaries, and a queue keeps them in step. Readers with different
filters, or with row tokens, share nothing, and get one whole batch per turn.

## On real processes

Three nodes of two loops and 300 Java consumers on 8 shared cores, with 5,000 writes/s. One run each, on a busy machine.

| Case | Release 0.4.0 | Now |
|---|---|---|
| Tokens 33 to 53 s old | The median read 0.1 s of log in 30 s, with 394,787 stream errors | Median lag 3.6 s after 15 s; no error |
| All 33 s behind, retention of 75 s | All got `TOKEN_EXPIRED` after 61 s | 271 current after 10 s, and all after 21 s |
| Expired tokens with a reset handler | No snapshot ended in 80 s | All 19,200 ended within 20 s |
| New snapshots, at 500 writes/s on 6 cores | A node halted after 11 s, and 13,914 writes failed | All ended; no write failed |
| A fifth expired and the rest up to 45 s old; one node paused for 3 s and another killed | Not run | All current after 27 s; no gap, and no write failed |

## The benchmark

`bench reconnect` now has tokens of different ages, snapshots and two loops. That alone was a wrong guess: at 1,000 payments/s with a tail cache of 8 MiB, release 0.4.0 had no violation, and
caught up in 3.6 s, against 5.3 s with the new code (one run each). That cache probably still held most of an outage of 12 s. The benchmark therefore scales the cache down, as it does the retention.

`bench reconnect --nodes 3 --cores 0 --scale 0.0005 --rate 2000 --warm-up 10s` with a cache of 2,000 KiB, one run each on the same 8 cores:

| | Violations | All caught up | Resume | Live p99 ratio |
|---|--:|--:|--:|--:|
| Release 0.4.0 | 240 consumers expired | Never | 2.6 s | 4.8 |
| Now | 0 | 7.8 s | 2.7 s | 3.8 |

Both miss the limits of 2 s and 1.5 on these cores, which the generator shares with the nodes.

## The other users of calls and queues

| User | What bounds it |
|---|---|
| Stream fetches, index pages, the pages of schema scans | `QueuedCalls` |
| Chunks of repair and of the archive | A timeout of 2 s in the queue (`submitTaskWithTimeout`), and for repair the receiver's `SourceWindow` |
| Checkpoints, scrubbing, property indexes, a repair's own requests, the catch-up queue | One task per replica, transfer slot or subscription |
| A start by time | Not changed. Its search takes a few reads in the shared I/O pool, and a repeat is not cancelled. Only the pacing of starts bounds it, so thousands of them on a slow, cold disk are untested |

Creating a pin still lists the shard's pins, at most 1,024. With one pin per start, the runs above needed no faster structure.

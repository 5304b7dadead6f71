# Work that no request waits for

## Problem

With a rack down at 100,000 payments/s, a node's cores are about 90% busy. A stall of 30 ms then takes 300 ms to work off, and a
run may have only 300 ms' worth of late checks. About a tenth of the loops' time goes to followers' applies and to stream batches,
which have 250 ms to spare.

## Options

All were switched within single runs of `box` at scale 0.01 with a rack down, in windows of 4 s. Once a second, SIGSTOP paused all nodes
for 30 ms. The figures are milliseconds' worth of late checks per window. The host's speed varied by a fifth between windows, so only
the last comparison is clear.

| At 100,000/s | Late checks |
|---|---|
| As before: 512 active requests per loop, and the whole queue deferred after 15 ms | 190, 111 |
| 1,024 active | 192, 168 |
| 256 active, deferral after 28 ms | 207, 321 |
| 384 active, the older half deferred after 24 ms | 194, 523 |
| Reads get up to 2 ms more per cycle while a backlog lasts | 164, 166 |
| The same with 1,024 active | 100, 181 |
| The same with the older half deferred after 24 ms: 384 active; **512 active (chosen)** | 66; 125 |

| At 104,000/s, with that choice | Late checks | Write p99 without stalls, ms |
|---|---|---|
| Followers apply and streams send when due | 226, 93, 174 | 19.7, 19.3 |
| **Both wait for a short cycle, for up to 150 ms** | 76, 37, 70 | 21.4, 18.2 |
| The same with cycles of 750 instead of 600 µs | 43, 64 | 21.6, 20.4 |

## Cost

While a loop has no spare time, followers lag by up to 150 ms more, which `lag_ms` reports, and delivery p99 was 240 to 260 ms
instead of 130. A read that waits for an index makes the follower apply at once. A node that is not busy postpones nothing.

A longer limit would absorb more of a failover, but a saturated cluster would then miss the delivery limit by far.
